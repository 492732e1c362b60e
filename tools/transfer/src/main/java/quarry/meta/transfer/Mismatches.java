package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.meta.client.QuarryClient;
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
  private static final String UNKNOWN_BODY =
      "has another body in the inventory, and the log does not show whether a later write changed"
          + " it; use a newer inventory";

  private record Name(String bucket, ByteString key) {}

  private record Pending(BucketComparison counts, Mismatch mismatch) {}

  private final Map<Name, Pending> pending = new LinkedHashMap<>();

  /** The keys that a logged record would explain, if it were known to have had the row's body. */
  private final Set<Name> doubtedBodies = new HashSet<>();

  private final QuarryClient client;
  private final Observer observer;
  private final Consumer<String> onDifferingBucket;
  private long bytes;

  Mismatches(QuarryClient client, Observer observer, Consumer<String> onDifferingBucket) {
    this.client = client;
    this.observer = observer;
    this.onDifferingBucket = onDifferingBucket;
  }

  void add(BucketComparison counts, ByteString key, Mismatch mismatch) {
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

  /** Counts every mismatch that has been added. */
  void settle() {
    if (pending.isEmpty()) {
      return;
    }
    long sinceMs = pending.values().stream().mapToLong(left -> left.counts.asOfMs).min().orElse(0);
    long wholeSinceMs = new ChangesSince(client, sinceMs).replay(this::excuse);
    pending.forEach(
        (name, left) -> {
          if (doubtedBodies.contains(name)) {
            countUndecided(left.counts, name.key, UNKNOWN_BODY);
          } else {
            countUnexplained(
                left.counts, name.key, left.mismatch, wholeSinceMs <= left.counts.asOfMs);
          }
        });
    doubtedBodies.clear();
    pending.clear();
    bytes = 0;
  }

  void countUndecided(BucketComparison counts, ByteString key, String cause) {
    if (++counts.undecided <= NAMED_PER_BUCKET) {
      report(counts, key, cause);
    }
  }

  private void excuse(Change change, long timeMs) {
    excuseIf(
        new Name(change.getBucket(), change.getKey()), timeMs, found -> explains(change, found));
    // A rename may keep an old time.
    excuseIf(
        new Name(change.getBucket(), change.getMovedTo()),
        timeMs,
        moved -> moved.mismatch.listed() == null);
  }

  private boolean explains(Change change, Pending found) {
    if (found.mismatch.listed() == null) {
      // No put of an old record does, since an import may have just brought back a deleted key.
      return change.hasAfter() && Mismatch.isFromAfter(change.getAfter(), found.counts.asOfMs);
    }
    Name name = new Name(change.getBucket(), change.getKey());
    return (change.hasBefore() && explains(name, change.getBefore(), found.mismatch))
        || (change.hasAfter() && explains(name, change.getAfter(), found.mismatch));
  }

  private boolean explains(Name name, ObjectRecord held, Mismatch mismatch) {
    Mismatch.Verdict verdict = mismatch.judgeBy(held);
    if (verdict == Mismatch.Verdict.UNDECIDED) {
      doubtedBodies.add(name);
    }
    return verdict == Mismatch.Verdict.CHANGED;
  }

  private void excuseIf(Name name, long timeMs, Predicate<Pending> isExplained) {
    Pending found = pending.get(name);
    if (found != null && timeMs >= found.counts.asOfMs && isExplained.test(found)) {
      pending.remove(name);
      found.counts.changed++;
    }
  }

  private void countUnexplained(
      BucketComparison counts, ByteString key, Mismatch mismatch, boolean isLogWhole) {
    switch (isLogWhole ? mismatch.verdicts().byWholeLog() : mismatch.verdicts().byShortLog()) {
      case CHANGED -> counts.changed++;
      case DIFFERENT -> countDifferent(counts, key, mismatch);
      case UNDECIDED ->
          countUndecided(
              counts,
              key,
              mismatch.cause()
                  + (isLogWhole
                      ? ", and the clocks disagree on whether it was written before that began"
                      : ", but the log no longer goes back to the inventory")
                  + "; use a newer inventory");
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
