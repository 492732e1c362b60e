package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.function.IOPredicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.StoredRow;

/**
 * Shows {@link Deletions} a batch that deletes a key and puts its location under another as the
 * rename that it is. Undoing that delete would leave two records of one blob, and deleting either
 * would then free the other's data. Two unrelated writes in one entry can look the same, so {@link
 * SharedLocations} decides. Unlike {@link LocationClashes}, this also sees a move whose target has
 * since been overwritten.
 *
 * <p>A bucket that is marked as sharing blobs is left alone. Two records are safe there, and a copy
 * can be in one entry with an unrelated delete of its source.
 */
final class BatchMoves {
  /**
   * An entry holds the writes of many clients, and a batch has one credential. Unrelated objects
   * may have one location, such as a volume, so a move must also keep the size and the etag.
   */
  private record Use(ByteString location, long size, ByteString etag, String by) {
    Use(ObjectRecord object, String by) {
      this(object.getLocation(), object.getSize(), object.getEtagBytes(), by);
    }
  }

  private final Deletions deletions;
  private final String bucket;
  private final ByteString mark;
  private final IOPredicate<ByteString> isInBase;

  /** Null while only the base knows. */
  private @Nullable Boolean sharesBlobs;

  /**
   * @param isInBase whether the base has another row of this key. It is asked at most once
   */
  BatchMoves(Deletions deletions, String bucket, IOPredicate<ByteString> isInBase) {
    this.deletions = deletions;
    this.bucket = bucket;
    this.mark = OtherRows.keyOfMark(bucket);
    this.isInBase = isInBase;
  }

  /** Takes every entry after the base in order, and gives such deletes their {@code moved_to}. */
  ChangeEntry asRenames(ChangeEntry entry) throws IOException {
    for (StoredRow row : entry.getOtherRowsList()) {
      if (row.getKey().equals(mark)) {
        sharesBlobs = !row.getValue().isEmpty();
      }
    }
    Map<Integer, ByteString> targets = targetsIn(entry.getChangesList());
    targets.keySet().removeIf(at -> !deletions.include(entry.getIndex(), entry.getChanges(at)));
    if (targets.isEmpty() || deletions.shared() == SharedLocations.KEEP || sharesBlobs()) {
      return entry;
    }
    targets.forEach(
        (at, key) ->
            deletions
                .shared()
                .requireSkip(
                    bucket + "/" + entry.getChanges(at).getKey().toStringUtf8(),
                    bucket + "/" + key.toStringUtf8()));
    ChangeEntry.Builder renamed = entry.toBuilder();
    targets.forEach((at, key) -> renamed.getChangesBuilder(at).setMovedTo(key));
    return renamed.build();
  }

  private boolean sharesBlobs() throws IOException {
    if (sharesBlobs == null) {
      sharesBlobs = isInBase.test(mark);
    }
    return sharesBlobs;
  }

  /** Gives the key that took each delete's location, by the delete's place. Either may be first. */
  private Map<Integer, ByteString> targetsIn(List<Change> changes) {
    Map<Integer, ByteString> targets = new HashMap<>();
    Map<Use, Integer> unpairedDeletes = new HashMap<>();
    Map<Use, ByteString> unpairedPuts = new HashMap<>();
    for (int at = 0; at < changes.size(); at++) {
      Change change = changes.get(at);
      Use before = new Use(change.getBefore(), change.getBy());
      Use after = new Use(change.getAfter(), change.getBy());
      if (!change.getBucket().equals(bucket) || before.equals(after)) {
        continue;
      }
      unpairedPuts.remove(before, change.getKey());
      if (!change.hasAfter()) {
        ByteString target = unpairedPuts.remove(before);
        if (target == null) {
          unpairedDeletes.put(before, at);
        } else {
          targets.put(at, target);
        }
      } else if (!after.location.isEmpty()) {
        Integer delete = unpairedDeletes.remove(after);
        if (delete == null) {
          unpairedPuts.put(after, change.getKey());
        } else {
          targets.put(delete, change.getKey());
        }
      }
    }
    return targets;
  }
}
