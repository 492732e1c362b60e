package quarry.meta.archive;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.StoredRow;

/** Each bucket's {@link BlobRule}, at one place in the log. */
final class BlobRules {
  private final Set<String> marked = new HashSet<>();
  private final Set<String> counting = new HashSet<>();

  /** Takes any of a namespace's other rows. */
  void load(StoredRow row) throws IOException {
    BucketRecord part = OtherRows.asBucket(row);
    if (part != null && part.getConfig().getCountBlobs()) {
      counting.add(part.getName());
    }
    followMark(row);
  }

  /** Takes any of an entry's other rows. Releases up to 0.4.0 removed a mark with its bucket. */
  void followMark(StoredRow row) throws IOException {
    BucketRecord part = OtherRows.asBucket(row);
    if (part == null || !part.getObjectModel()) {
      return;
    } else if (row.getValue().isEmpty()) {
      marked.remove(part.getName());
    } else {
      marked.add(part.getName());
    }
  }

  void follow(Change change) {
    if (change.getKind() != Change.Kind.BUCKET_UPDATED) {
      return;
    } else if (change.getConfigAfter().getCountBlobs()) {
      counting.add(change.getBucket());
    } else {
      counting.remove(change.getBucket());
    }
  }

  BlobRule of(String bucket) {
    return BlobRule.of(marked.contains(bucket), counting.contains(bucket));
  }
}
