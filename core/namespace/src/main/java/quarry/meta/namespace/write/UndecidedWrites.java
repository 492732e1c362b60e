package quarry.meta.namespace.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;

/**
 * Writes from the start of their reads until their decision. All rows are read at once, and a write
 * is ready as soon as its own have come, so a slow read holds up only the writes that must follow:
 * those whose locks conflict with its own. Bulk writes keep their order among themselves, in place
 * of their exclusive locks. A write that turns out to need more rows keeps its place meanwhile.
 */
final class UndecidedWrites {
  /** A bulk write's task reads this many rows in turn. No caller of one counts milliseconds. */
  private static final int BULK_KEYS_PER_TASK = 32;

  /** Other writes can keep changing the rows that tell a write what else to read. */
  private static final int MAX_READ_ROUNDS = 16;

  /**
   * A write is refused once none of its reads has ended for this long, since it keeps its locks,
   * and every later write in memory. A leader that has a successor usually hands over sooner.
   */
  private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Between turns, committed writes are answered and applied ones are retired. */
  private static final int MAX_KEYS_PER_TURN = 8192;

  private static final int FETCHED_TOGETHER = 32;

  /** What bulk writes lock, in place of their many keys. No row has an empty key. */
  private static final RowKey BULK_LANE = new RowKey(new byte[0]);

  /** A write, and what it still waits for. */
  private final class Write extends Chain.Link<Write> implements RangeScans.Reader {
    final PendingWrite attempt;

    /** The applied index when its reads began. Each of them reflects at least this. */
    final long floorIndex;

    final List<KeyLocks.Turn<Write>> turns = new ArrayList<>(2);

    /** Unfinished reads, and turns that have not come. */
    int awaited;

    int unfinishedReads;
    int rounds;
    boolean hasFailed;

    /** When it last began a round of reads, or one of them ended. */
    long progressNanos;

    /** It has been refused, though a read may still end. */
    boolean isGivenUp;

    Write(PendingWrite attempt, long floorIndex) {
      this.attempt = attempt;
      this.floorIndex = floorIndex;
    }

    @Override
    public void onScanned(boolean succeeded) {
      hasFailed |= !succeeded;
      onArrived(this);
    }
  }

  /** One row of a write, which {@link Write#awaited} counts until it has been read. */
  private final class WantedRow implements RowBatches.Wanted {
    private final Write write;
    private final RowRead row;
    private final boolean mayStop;

    WantedRow(Write write, RowRead row, boolean mayStop) {
      this.write = write;
      this.row = row;
      this.mayStop = mayStop;
    }

    @Override
    public RowRead row() {
      return row;
    }

    @Override
    public void onRead() {
      UndecidedWrites.this.onRead(write, (long) row.storedBytes());
    }

    @Override
    public void readAlone() {
      host.runRead(() -> run(write, mayStop, view -> row.load(state.rowCache(), view)));
    }
  }

  private final AppliedState state;
  private final PipelineHost host;
  private final OldRecordBytes old;
  private final PendingRows pending;
  private final BucketRows buckets;
  private final RangeScans scans;
  private final RowBatches batches;
  private final Predicate<PendingWrite> decide;
  private final KeyLocks<Write> locks = new KeyLocks<>(this::onArrived);

  /** Oldest first. */
  private final Chain<Write> all = new Chain<>();

  private final Deque<Write> ready = new ArrayDeque<>();

  private long readingWork;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long touched;

  /**
   * @param decide returns false if the write has added to its read set, and is still undecided
   */
  UndecidedWrites(
      AppliedState state,
      PipelineHost host,
      OldRecordBytes old,
      PendingRows pending,
      BucketRows buckets,
      RangeScans scans,
      Predicate<PendingWrite> decide) {
    this.state = state;
    this.host = host;
    this.old = old;
    this.pending = pending;
    this.buckets = buckets;
    this.scans = scans;
    this.batches = new RowBatches(state, host, old);
    this.decide = decide;
  }

  /** Decides the writes that have nothing to wait for, and starts the reads of the others. */
  void start(List<PendingWrite> attempts) {
    state.rowCache().prefetch(prefetch(attempts));
    long index = appliedIndex();
    for (PendingWrite attempt : attempts) {
      boolean isReady =
          !attempt.isBulk()
              && readCached(attempt, index)
              && attempt.answerRead == null
              && areLocksFree(attempt);
      // A write that is decided before any later one starts need not lock anything.
      if (!isReady || !decide.test(attempt)) {
        Write write = new Write(attempt, index);
        all.add(write);
        lock(write);
        if (isReady) {
          readCached(attempt, index);
        }
        readMissing(write);
      }
    }
    batches.send();
  }

  /**
   * Decides the writes that are ready or thereby become so. If they are many, it asks for another
   * turn.
   */
  void decideReady(BooleanSupplier mayDecide, Consumer<PendingWrite> unreadable) {
    scans.poll();
    refuseHung(unreadable);
    if (ready.isEmpty() || !mayDecide.getAsBoolean()) {
      return;
    }
    for (int keys = 0, fetched = 0; !ready.isEmpty(); fetched--) {
      if (fetched == 0) {
        fetched = prefetchReady();
      }
      if (keys >= MAX_KEYS_PER_TURN) {
        host.runOnPipeline(() -> {});
        break;
      }
      Write write = ready.remove();
      keys += write.attempt.weight();
      if (!write.hasFailed && decide.test(write.attempt)) {
        remove(write);
      } else if (write.hasFailed || write.rounds == MAX_READ_ROUNDS) {
        remove(write);
        unreadable.accept(write.attempt);
      } else {
        if (!write.attempt.isBulk()) {
          readCached(write.attempt, appliedIndex());
        }
        readMissing(write);
      }
    }
    batches.send();
  }

  /** Returns an index that every undecided write's reads reflect, and so will later writes'. */
  long floorIndex(long appliedIndex) {
    Write oldest = all.first();
    return oldest == null ? appliedIndex : Math.min(appliedIndex, oldest.floorIndex);
  }

  void forEach(Consumer<PendingWrite> action) {
    all.forEach(write -> action.accept(write.attempt));
  }

  /** Returns the work of the ordinary writes whose rows are being read. */
  long readingWork() {
    return readingWork;
  }

  boolean isEmpty() {
    return all.first() == null;
  }

  /** The oldest write has all its locks, so it can be waiting only for reads. */
  private void refuseHung(Consumer<PendingWrite> unreadable) {
    for (Write oldest = all.first();
        oldest != null
            && oldest.awaited > 0
            && host.nanoTime() - oldest.progressNanos >= HUNG_NANOS;
        oldest = all.first()) {
      oldest.isGivenUp = true;
      remove(oldest);
      unreadable.accept(oldest.attempt);
    }
  }

  private void remove(Write write) {
    all.remove(write);
    write.turns.forEach(locks::release);
    scans.release(write);
  }

  /** Their rows were read on another core. Returns how many of the first it has fetched. */
  private int prefetchReady() {
    List<PendingWrite> next = new ArrayList<>(FETCHED_TOGETHER);
    for (Iterator<Write> writes = ready.iterator();
        writes.hasNext() && next.size() < FETCHED_TOGETHER; ) {
      next.add(writes.next().attempt);
    }
    prefetch(next);
    return next.size();
  }

  /** Returns the keys that the row cache may have. */
  private List<RowKey> prefetch(List<PendingWrite> attempts) {
    long sum = 0;
    for (PendingWrite attempt : attempts) {
      sum += attempt.isBulk() ? 0 : attempt.touch();
    }
    touched = sum;
    List<RowKey> keys = new ArrayList<>(attempts.size());
    for (PendingWrite attempt : attempts) {
      if (!attempt.isBulk()) {
        for (RowRead row : attempt.reads.rows()) {
          if (!BucketRows.mayHold(row.key)) {
            keys.add(row.key);
          }
        }
      }
    }
    pending.prefetch(keys);
    return keys;
  }

  /** Takes what the cache has of the write's unread rows, and returns whether that was all. */
  private boolean readCached(PendingWrite attempt, long index) {
    boolean hasAll = true;
    long bytes = 0;
    for (RowRead row : attempt.reads.rows()) {
      if (!row.isRead) {
        readCached(row, index);
        hasAll &= row.isRead;
        bytes += row.storedBytes();
      }
    }
    old.add(bytes);
    attempt.oldBytes += bytes;
    return hasAll;
  }

  private void readCached(RowRead row, long index) {
    if (!BucketRows.mayHold(row.key)) {
      row.readCached(state.rowCache(), index);
    } else if (!buckets.read(row)) {
      row.readCached(state.rowCache(), index);
      if (row.isRead) {
        buckets.put(row.key, pending.current(row.key, row.stored));
      }
    }
  }

  private boolean areLocksFree(PendingWrite attempt) {
    for (RowRead row : attempt.reads.rows()) {
      if (row.lock != RowRead.Lock.NONE
          && !locks.isFree(row.key, row.lock == RowRead.Lock.SHARED)) {
        return false;
      }
    }
    return true;
  }

  private void lock(Write write) {
    boolean isBulk = write.attempt.isBulk();
    for (RowRead row : write.attempt.reads.rows()) {
      if (row.lock == RowRead.Lock.SHARED || (row.lock == RowRead.Lock.EXCLUSIVE && !isBulk)) {
        lock(write, row.key, row.lock == RowRead.Lock.SHARED);
      }
    }
    if (isBulk) {
      lock(write, BULK_LANE, false);
    }
  }

  private void lock(Write write, RowKey key, boolean isShared) {
    KeyLocks.Turn<Write> turn = locks.acquire(write, key, isShared);
    write.turns.add(turn);
    write.awaited += turn.hasCome() ? 0 : 1;
  }

  /** Starts a round of reads. */
  private void readMissing(Write write) {
    // The oldest reads on regardless of memory, so that writes cannot all stop each other.
    boolean mayStop = !write.equals(all.first());
    write.rounds++;
    write.progressNanos = host.nanoTime();
    write.awaited++;
    List<RowRead> missing = new ArrayList<>(write.attempt.reads.rows());
    missing.removeIf(row -> row.isRead);
    AnswerRead answer = write.attempt.answerRead;
    if (answer != null && !answer.isRead) {
      readAnswer(write, mayStop, answer, missing.size() == 1 ? missing.removeFirst() : null);
    }
    if (missing.size() < PendingWrite.MIN_BULK_KEYS) {
      for (RowRead row : missing) {
        awaitRead(write);
        batches.add(new WantedRow(write, row, mayStop));
      }
    } else {
      for (int from = 0; from < missing.size(); from += BULK_KEYS_PER_TASK) {
        var rows = missing.subList(from, Math.min(missing.size(), from + BULK_KEYS_PER_TASK));
        host.runBulkRead(
            task(write, mayStop, view -> RowRead.readAll(rows, state.rowCache(), view)));
      }
    }
    for (RangeRead range : write.attempt.reads.ranges()) {
      write.awaited++;
      scans.read(range, write);
    }
    onArrived(write);
  }

  /** Filters in memory rule out nearly every answer, so it shares a task with a write's one row. */
  private void readAnswer(Write write, boolean mayStop, AnswerRead answer, @Nullable RowRead row) {
    host.runRead(
        task(
            write,
            mayStop,
            view -> {
              answer.load(view);
              return row == null ? 0 : row.load(state.rowCache(), view);
            }));
  }

  /** Takes a read that returns how many bytes of records it has read. */
  private Runnable task(Write write, boolean mayStop, ToLongFunction<NamespaceView> read) {
    awaitRead(write);
    return () -> run(write, mayStop, read);
  }

  private void awaitRead(Write write) {
    write.awaited++;
    readingWork += write.unfinishedReads++ == 0 ? ordinaryWork(write) : 0;
  }

  private static long ordinaryWork(Write write) {
    return write.attempt.isBulk() ? 0 : write.attempt.weight();
  }

  /** On a reading thread. */
  private void run(Write write, boolean mayStop, ToLongFunction<NamespaceView> read) {
    Long bytes = null;
    try (NamespaceView view = state.views().acquire()) {
      if (view != null && !(mayStop && old.isFull())) {
        bytes = read.applyAsLong(view);
        old.add(bytes);
      }
    } finally {
      Long result = bytes;
      host.runOnPipeline(() -> onRead(write, result));
    }
  }

  private void onRead(Write write, @Nullable Long bytes) {
    readingWork -= --write.unfinishedReads == 0 ? ordinaryWork(write) : 0;
    write.progressNanos = host.nanoTime();
    if (bytes == null) {
      write.hasFailed = true;
    } else if (write.isGivenUp) {
      old.add(-bytes);
    } else {
      write.attempt.oldBytes += bytes;
    }
    onArrived(write);
  }

  private void onArrived(Write write) {
    if (--write.awaited == 0 && !write.isGivenUp) {
      ready.add(write);
    }
  }

  private long appliedIndex() {
    return state.views().position().index();
  }
}
