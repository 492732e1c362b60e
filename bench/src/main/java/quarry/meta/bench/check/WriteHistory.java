package quarry.meta.bench.check;

import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;

/**
 * What this process has written during one run, by directory. Its size follows the number of
 * writes, not of keys. One thread adds keys and takes stamps; any thread may look them up.
 */
public final class WriteHistory {
  /** Longer than any read can take, so no read still needs a key that went this long ago. */
  private static final long FORGET_AFTER_NANOS = 30_000_000_000L;

  /** The high half of this run's stamps. */
  private final long tag = new SecureRandom().nextInt(1, Integer.MAX_VALUE);

  private final AtomicReferenceArray<@Nullable TrackedKey> byDirectory;
  private final AtomicLong acknowledged = new AtomicLong();
  private int stamps;
  private long forgetUpTo;
  private long nextForgetUpTo;
  private long nextForgetNanos = System.nanoTime();

  public WriteHistory(Dataset dataset) {
    byDirectory = new AtomicReferenceArray<>(dataset.directories());
  }

  /** The highest index at which a write has been acknowledged. A later read must reflect it. */
  public long acknowledgedIndex() {
    return acknowledged.get();
  }

  public void acknowledge(long index) {
    if (index > acknowledged.get()) {
      acknowledged.accumulateAndGet(index, Math::max);
    }
  }

  public long newStamp() {
    return tag << 32 | Integer.toUnsignedLong(++stamps);
  }

  /** Starts tracking a task file with a new name. */
  public TrackedKey newTask(Directory directory) {
    return add(new TrackedKey(directory, directory.taskKey(newStamp()), TrackedKey.TASK));
  }

  /** Tracks a loaded key, if it is not tracked already. */
  public TrackedKey track(Directory directory, int key) {
    TrackedKey known = find(directory, key);
    return known != null ? known : add(new TrackedKey(directory, directory.fileKey(key), key));
  }

  /** Visits every task file that has not been forgotten. */
  public void forEachTask(Consumer<TrackedKey> visitor) {
    for (int id = 0; id < byDirectory.length(); id++) {
      for (TrackedKey key = byDirectory.get(id); key != null; key = key.next) {
        if (key.isTask()) {
          visitor.accept(key);
        }
      }
    }
  }

  boolean isOurs(long stamp) {
    return stamp >>> 32 == tag;
  }

  @Nullable TrackedKey first(Directory directory) {
    return byDirectory.get(directory.id());
  }

  @Nullable TrackedKey find(Directory directory, int number) {
    TrackedKey key = first(directory);
    while (key != null && key.number != number) {
      key = key.next;
    }
    return key;
  }

  private TrackedKey add(TrackedKey added) {
    added.next = first(added.directory());
    byDirectory.set(added.directory().id(), added);
    forgetRemovedAfter(added);
    return added;
  }

  private void forgetRemovedAfter(TrackedKey head) {
    long now = System.nanoTime();
    if (now - nextForgetNanos >= 0) {
      forgetUpTo = nextForgetUpTo;
      nextForgetUpTo = acknowledgedIndex();
      nextForgetNanos = now + FORGET_AFTER_NANOS;
    }
    TrackedKey kept = head;
    for (TrackedKey key = head.next; key != null; key = key.next) {
      if (key.goneBy(forgetUpTo)) {
        kept.next = key.next;
      } else {
        kept = key;
      }
    }
  }
}
