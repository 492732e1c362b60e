package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Tells real differences from those that later writes explain. It collects as many as its memory
 * allows, and then reads the log once for all of them. Not thread-safe.
 */
final class Mismatches {
  private static final int MAX_BYTES = 128 << 20;
  private static final int OVERHEAD_BYTES = 400;
  private static final int NAMED_PER_BUCKET = 100;

  private record Name(String bucket, ByteString key) {}

  private record Pending(BucketComparison counts, Mismatch mismatch) {}

  private final Map<Name, Pending> pending = new LinkedHashMap<>();
  private final ChangesSince changes;
  private final Observer observer;
  private final Consumer<String> onDifferingBucket;
  private long bytes;

  Mismatches(ChangesSince changes, Observer observer, Consumer<String> onDifferingBucket) {
    this.changes = changes;
    this.observer = observer;
    this.onDifferingBucket = onDifferingBucket;
  }

  void add(BucketComparison counts, ByteString key, Mismatch mismatch) {
    if (mismatch.listed() == null && mismatch.isRecent()) {
      counts.changed++;
    } else {
      Row row = mismatch.listed();
      ObjectRecord listed = row == null ? ObjectRecord.getDefaultInstance() : row.state().record();
      pending.put(new Name(counts.bucket(), key), new Pending(counts, mismatch));
      bytes +=
          Math.max(key.size(), listed.getSerializedSize())
              + OVERHEAD_BYTES * (1L + listed.getUserMetadataCount());
      if (bytes > MAX_BYTES) {
        settle();
      }
    }
  }

  /** Counts every mismatch that has been added. */
  void settle() {
    if (pending.isEmpty()) {
      return;
    }
    boolean isLogWhole = changes.replay(this::excuse);
    pending.forEach(
        (name, left) -> countUnexplained(left.counts, name.key, left.mismatch, isLogWhole));
    pending.clear();
    bytes = 0;
  }

  private void excuse(Change change) {
    Name name = new Name(change.getBucket(), change.getKey());
    Pending found = pending.get(name);
    if (found != null
        && ((change.hasBefore() && found.mismatch.isExplainedBy(change.getBefore()))
            || (change.hasAfter() && found.mismatch.isExplainedBy(change.getAfter())))) {
      pending.remove(name);
      found.counts.changed++;
    }
    // A rename may keep an old time. No put excuses an old record that the inventory lacks, since
    // an import may have just brought back a deleted key.
    Name target = new Name(change.getBucket(), change.getMovedTo());
    Pending moved = pending.get(target);
    if (moved != null && moved.mismatch.listed() == null) {
      pending.remove(target);
      moved.counts.changed++;
    }
  }

  private void countUnexplained(
      BucketComparison counts, ByteString key, Mismatch mismatch, boolean isLogWhole) {
    if (isLogWhole || (mismatch.isRecorded() && !mismatch.isRecent())) {
      countDifferent(counts, key, mismatch);
    } else if (++counts.undecided <= NAMED_PER_BUCKET) {
      report(
          counts,
          key,
          mismatch.cause()
              + ", but the log no longer goes back to the inventory; use a newer inventory");
    }
  }

  private void countDifferent(BucketComparison counts, ByteString key, Mismatch mismatch) {
    if (++counts.different <= NAMED_PER_BUCKET) {
      report(counts, key, mismatch.cause());
    }
    if (counts.different == 1) {
      onDifferingBucket.accept(counts.bucket());
    }
  }

  private void report(BucketComparison counts, ByteString key, String cause) {
    observer.onNotice(Texts.quote(counts.bucket() + "/" + key.toStringUtf8()) + " " + cause);
  }
}
