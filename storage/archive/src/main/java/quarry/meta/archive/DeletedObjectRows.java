package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.StoredRow;

/**
 * Chooses the changes of {@link OtherRows} for a replay of {@link Deletions}. Deleted objects need
 * two things that the log removes after them: their parts, and their bucket's configuration, which
 * says whether its blobs are shared and counted.
 */
final class DeletedObjectRows {
  private final Deletions deletions;
  private final String bucket;

  /** Changes of the bucket's own rows that have not been replayed. */
  private final Map<ByteString, StoredRow> heldBack = new HashMap<>();

  private boolean anyChosen;
  private long lastChosenMs;
  private boolean isRemovedSinceChosen;

  /** Whether {@code countBlobs} differs from its value at the chosen deletes. */
  private boolean countsDifferently;

  DeletedObjectRows(Deletions deletions, String bucket) {
    this.deletions = deletions;
    this.bucket = bucket;
  }

  /** Takes every entry in order, and returns the changes to replay. */
  List<StoredRow> after(ChangeEntry entry) throws IOException {
    for (Change change : entry.getChangesList()) {
      if (change.getBucket().equals(bucket)) {
        follow(entry, change);
      }
    }
    List<StoredRow> replayed = new ArrayList<>();
    for (StoredRow row : entry.getOtherRowsList()) {
      BucketRecord described = OtherRows.asBucket(row);
      if (described != null && described.getName().equals(bucket)) {
        // The chosen objects may share blobs, even if those of a later bucket do not.
        if (!(anyChosen && described.getObjectModel() && row.getValue().isEmpty())) {
          heldBack.put(row.getKey(), row);
        }
      } else if (OtherRows.isOfParts(row) && !row.getValue().isEmpty()) {
        // No id is reused, and the part set still tells which parts the object left unused.
        replayed.add(row);
      }
    }
    if (!isRemovedSinceChosen && !countsDifferently) {
      replayed.addAll(heldBack.values());
      heldBack.clear();
    }
    return replayed;
  }

  private void follow(ChangeEntry entry, Change change) {
    if (change.getKind() == Change.Kind.BUCKET_DELETED) {
      isRemovedSinceChosen = anyChosen;
    } else if (change.getKind() == Change.Kind.BUCKET_UPDATED && anyChosen) {
      countsDifferently ^=
          change.getConfigBefore().getCountBlobs() != change.getConfigAfter().getCountBlobs();
    } else if (change.getKind() == Change.Kind.OBJECT
        && deletions.include(entry.getIndex(), change)) {
      if (countsDifferently) {
        throw new IllegalArgumentException(
            "'%s' had countBlobs at only some of those deletes, and a bucket cannot hold both kinds of object. Export the earlier ones with --until %s, or the later ones with --index %d"
                .formatted(bucket, Instant.ofEpochMilli(lastChosenMs), entry.getIndex() - 1));
      }
      anyChosen = true;
      lastChosenMs = entry.getTimeMs();
      isRemovedSinceChosen = false;
    }
  }
}
