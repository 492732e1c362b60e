package quarry.meta.bench.check;

import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;

/**
 * What this process has written during one run, in about 40 bytes a write. One thread adds keys and
 * takes stamps; any thread may look them up.
 */
public final class WriteHistory {
  /** Longer than any read can take, so no read still needs a key that went this long ago. */
  private static final long FORGET_AFTER_NANOS = 30_000_000_000L;

  final Table keys = new Table(TrackedKey.KEY_COLUMNS);
  final Table versions = new Table(TrackedKey.VERSION_COLUMNS);

  /** The high half of this run's stamps, and of its task files' serial numbers. */
  private final long tag = new SecureRandom().nextInt(1, Integer.MAX_VALUE);

  final boolean indexesAreExact;
  private final Dataset dataset;

  // By directory, the first in a list of keys.
  private final AtomicIntegerArray tasks;
  private final AtomicIntegerArray overwritten;

  private final AtomicLong acknowledged = new AtomicLong();
  private int stamps;
  private long forgetUpTo;
  private long nextForgetUpTo;
  private long nextForgetNanos = System.nanoTime();

  public WriteHistory(Dataset dataset) {
    this(dataset, true);
  }

  /** Unless its index is exact, a read may also reflect writes after it. */
  public WriteHistory(Dataset dataset, boolean indexesAreExact) {
    this.indexesAreExact = indexesAreExact;
    this.dataset = dataset;
    tasks = new AtomicIntegerArray(dataset.directories());
    overwritten = new AtomicIntegerArray(dataset.directories());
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
    TrackedKey task = add(tasks, directory, ~directory.firstKey());
    forgetRemovedAfter(task);
    return task;
  }

  /** Tracks a loaded key, if it is not tracked already. */
  public TrackedKey track(Directory directory, long key) {
    TrackedKey known = find(directory, key);
    return known != null ? known : add(overwritten, directory, key);
  }

  /** Ids run from 1 to this. */
  public int lastId() {
    return keys.last();
  }

  public TrackedKey key(int id) {
    long place = keys.get(id, TrackedKey.PLACE);
    return new TrackedKey(this, dataset.directoryOf(place < 0 ? ~place : place), id);
  }

  boolean isOurs(long stamp) {
    return stamp >>> 32 == tag;
  }

  long taskSerial(int id) {
    return tag << 32 | id;
  }

  /** Returns null unless this run made a task file with that serial number in the directory. */
  @Nullable TrackedKey task(Directory directory, long serial) {
    int id = (int) serial;
    boolean isKnown = id > Table.NONE && id <= keys.last() && taskSerial(id) == serial;
    return isKnown && keys.get(id, TrackedKey.PLACE) == ~directory.firstKey()
        ? new TrackedKey(this, directory, id)
        : null;
  }

  /** Leaves out those that were removed long ago. */
  @Nullable TrackedKey firstTask(Directory directory) {
    return keyOrNull(directory, tasks.get(directory.id()));
  }

  @Nullable TrackedKey find(Directory directory, long number) {
    int id = overwritten.get(directory.id());
    while (id != Table.NONE && keys.get(id, TrackedKey.PLACE) != number) {
      id = keys.getInt(id, TrackedKey.NEXT);
    }
    return keyOrNull(directory, id);
  }

  @Nullable TrackedKey keyOrNull(Directory directory, int id) {
    return id == Table.NONE ? null : new TrackedKey(this, directory, id);
  }

  private TrackedKey add(AtomicIntegerArray lists, Directory directory, long place) {
    int id = keys.add();
    keys.set(id, TrackedKey.PLACE, place);
    keys.set(id, TrackedKey.NEXT, lists.get(directory.id()));
    lists.set(directory.id(), id);
    return new TrackedKey(this, directory, id);
  }

  /** Keeps lists short in a small dataset, where each directory sees many task files. */
  private void forgetRemovedAfter(TrackedKey head) {
    long now = System.nanoTime();
    if (now - nextForgetNanos >= 0) {
      forgetUpTo = nextForgetUpTo;
      nextForgetUpTo = acknowledgedIndex();
      nextForgetNanos = now + FORGET_AFTER_NANOS;
    }
    TrackedKey kept = head;
    for (TrackedKey key = head.next(); key != null; key = key.next()) {
      if (key.goneBy(forgetUpTo)) {
        keys.set(kept.id(), TrackedKey.NEXT, keys.get(key.id(), TrackedKey.NEXT));
      } else {
        kept = key;
      }
    }
  }
}
