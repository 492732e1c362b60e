package quarry.meta.namespace.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;

/**
 * Writes from the start of their reads until their decision. All rows are read at once, and a write
 * is ready as soon as its own have come, so a slow read holds up only the writes that must follow:
 *
 * <ul>
 *   <li>Ordinary writes to one object keep their order, and so do bulk writes among themselves.
 *   <li>Nothing in a bucket passes the bucket's creation or deletion, or is passed by it. Deleting
 *       a bucket counts on knowing every write that can come before it.
 * </ul>
 */
final class UndecidedWrites {
  /** A bulk write's task reads this many rows in turn. No caller of one counts milliseconds. */
  private static final int BULK_KEYS_PER_TASK = 32;

  /** What bulk writes lock, in place of their many keys. No row has an empty key. */
  private static final RowKey BULK_LANE = new RowKey(new byte[0]);

  /** A write, and what it still waits for. */
  private static final class Write {
    final PendingWrite attempt;

    /** The applied index when its reads began. Each of them reflects at least this. */
    final long floorIndex;

    final List<KeyLocks.Turn<Write>> turns = new ArrayList<>(2);

    /** Unfinished reads, and turns that have not come. */
    int awaited;

    boolean hasFailed;
    boolean hasSearched;

    Write(PendingWrite attempt, long floorIndex) {
      this.attempt = attempt;
      this.floorIndex = floorIndex;
    }
  }

  private final AppliedState state;
  private final PipelineHost host;
  private final OldRecordBytes old;
  private final PendingRows pending;
  private final BucketSearches searches;
  private final KeyLocks<Write> locks = new KeyLocks<>(this::onArrived);

  /** Oldest first. */
  private final SequencedSet<Write> all = new LinkedHashSet<>();

  private final Deque<Write> ready = new ArrayDeque<>();

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long touched;

  UndecidedWrites(AppliedState state, PipelineHost host, OldRecordBytes old, PendingRows pending) {
    this.pending = pending;
    this.state = state;
    this.host = host;
    this.old = old;
    this.searches = new BucketSearches(state, host, pending);
  }

  /**
   * Takes what the cache has of their rows, and starts tasks for the rest.
   *
   * @param read takes at once each write that has nothing to wait for
   */
  void start(List<PendingWrite> attempts, Consumer<PendingWrite> read) {
    prefetch(attempts);
    long index = state.views().position().index();
    PendingWrite previous = null;
    for (PendingWrite attempt : attempts) {
      if (!attempt.isBulk()) {
        attempt.readCached(state.rowCache(), index, previous);
        attempt.oldBytes = attempt.storedBytes(0, attempt.keys.length);
        old.add(attempt.oldBytes);
        previous = attempt;
      }
      if (hasNothingToWaitFor(attempt)) {
        searches.onDeciding(attempt);
        read.accept(attempt);
      } else {
        enqueue(new Write(attempt, index));
      }
    }
  }

  /** Hands over every write that is ready, and those that thereby become so. */
  void takeReady(Consumer<PendingWrite> read, Consumer<PendingWrite> unreadable) {
    searches.poll();
    for (Write write = ready.poll(); write != null; write = ready.poll()) {
      if (!startsSearch(write)) {
        searches.onDeciding(write.attempt);
        all.remove(write);
        write.turns.forEach(locks::release);
        (write.hasFailed ? unreadable : read).accept(write.attempt);
      }
    }
  }

  /** Returns an index that every undecided write's reads reflect, and so will later writes'. */
  long floorIndex(long appliedIndex) {
    return all.isEmpty() ? appliedIndex : Math.min(appliedIndex, all.getFirst().floorIndex);
  }

  void forEach(Consumer<PendingWrite> action) {
    all.forEach(write -> action.accept(write.attempt));
  }

  /** Such a write is decided before any later one starts, so it need not lock anything. */
  private boolean hasNothingToWaitFor(PendingWrite attempt) {
    if (attempt.isBulk() || attempt.deletesBucket()) {
      return false;
    }
    for (int i = 0; i < attempt.keys.length; i++) {
      if (!attempt.isRead(i) || !locks.isFree(attempt.keys[i], i == 0 && attempt.keys.length > 1)) {
        return false;
      }
    }
    return true;
  }

  private void enqueue(Write write) {
    // The oldest reads on regardless of memory, so that writes cannot all stop each other.
    boolean mayStop = !all.isEmpty();
    all.add(write);
    lock(write);
    if (write.attempt.isBulk()) {
      readBulk(write, mayStop);
    } else {
      readMissing(write, mayStop);
    }
    if (write.awaited == 0) {
      ready.add(write);
    }
  }

  private void prefetch(List<PendingWrite> attempts) {
    long sum = 0;
    for (PendingWrite attempt : attempts) {
      sum += attempt.touch();
    }
    touched = sum;
    List<RowKey> keys = new ArrayList<>(attempts.size());
    for (PendingWrite attempt : attempts) {
      for (int i = 1; !attempt.isBulk() && i < attempt.keys.length; i++) {
        keys.add(attempt.keys[i]);
      }
    }
    pending.prefetch(keys);
    state.rowCache().prefetch(keys);
  }

  private void lock(Write write) {
    RowKey[] keys = write.attempt.keys;
    if (keys.length > 0) {
      lock(write, keys[0], keys.length > 1);
    }
    if (write.attempt.isBulk()) {
      lock(write, BULK_LANE, false);
      return;
    }
    for (int i = 1; i < keys.length; i++) {
      lock(write, keys[i], false);
    }
  }

  private void lock(Write write, RowKey key, boolean isShared) {
    KeyLocks.Turn<Write> turn = locks.acquire(write, key, isShared);
    if (turn != null) {
      write.turns.add(turn);
      write.awaited += turn.hasCome() ? 0 : 1;
    }
  }

  private void readMissing(Write write, boolean mayStop) {
    PendingWrite attempt = write.attempt;
    for (int i = 0; i < attempt.keys.length; i++) {
      if (!attempt.isRead(i)) {
        host.runRead(task(write, mayStop, rows(attempt, i, i + 1)));
      }
    }
  }

  /** Returns whether it deletes a bucket, and must first wait to learn if that is empty. */
  private boolean startsSearch(Write write) {
    PendingWrite attempt = write.attempt;
    if (!attempt.deletesBucket()
        || write.hasSearched
        || write.hasFailed
        || pending.current(attempt.keys[0], attempt.stored(0)) == null) {
      return false;
    }
    write.hasSearched = true;
    write.awaited++;
    searches.find(
        attempt,
        finding -> {
          attempt.hasObjects = finding == BucketSearches.Finding.OBJECTS;
          write.hasFailed = finding == BucketSearches.Finding.UNKNOWN;
          onArrived(write);
        });
    return true;
  }

  private void readBulk(Write write, boolean mayStop) {
    int keys = write.attempt.keys.length;
    for (int from = 0; from < keys; from += BULK_KEYS_PER_TASK) {
      Read read = rows(write.attempt, from, Math.min(keys, from + BULK_KEYS_PER_TASK));
      host.runBulkRead(task(write, mayStop, read));
    }
  }

  /** Returns how many bytes of records it has read. */
  private interface Read {
    long from(NamespaceView view);
  }

  private Read rows(PendingWrite attempt, int from, int to) {
    return view -> attempt.readStored(state.rowCache(), view, from, to);
  }

  private Runnable task(Write write, boolean mayStop, Read read) {
    write.awaited++;
    return () -> {
      Long bytes = null;
      try (NamespaceView view = state.views().acquire()) {
        if (view != null && !(mayStop && old.isFull())) {
          bytes = read.from(view);
          old.add(bytes);
        }
      } finally {
        Long result = bytes;
        host.runOnPipeline(() -> onRead(write, result));
      }
    };
  }

  private void onRead(Write write, @Nullable Long bytes) {
    if (bytes == null) {
      write.hasFailed = true;
    } else {
      write.attempt.oldBytes += bytes;
    }
    onArrived(write);
  }

  private void onArrived(Write write) {
    if (--write.awaited == 0) {
      ready.add(write);
    }
  }
}
