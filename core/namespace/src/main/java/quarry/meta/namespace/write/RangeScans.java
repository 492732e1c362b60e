package quarry.meta.namespace.write;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.StoreCursor;

/**
 * Reads the ranges that writes ask for. One step can take many seconds, as over the deleted rows of
 * a bucket that was just emptied, and an undecided write keeps every later one in memory. So a
 * write soon gives up. Its retry takes the scan over, and starts at the first row that it met.
 *
 * <p>Each row is charged before it is copied, until its write is decided. While there is no room,
 * only one write reads on. For the pipeline's thread.
 */
final class RangeScans {
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A step that has run this long may have hung, so a retry starts it once more beside that. */
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Steps double up to this many rows, to get past rows that pending writes delete. */
  private static final int MAX_STEP_ROWS = 256;

  private static final int MAX_ABANDONED_SCANS = 4096;

  /** Further scans wait here, where one that gives up costs the reading threads nothing. */
  private static final int MAX_RUNNING_STEPS = 1024;

  /** The objects that hold a row in its range, and in its write's read set. */
  private static final int ROW_BYTES = 256;

  /** The write that a scan reads for. */
  interface Reader {
    void onScanned(boolean succeeded);
  }

  private record Waiter(RangeRead range, Reader reader, long deadlineNanos) {}

  /** What a step found below {@code next}, and whether it stopped there for want of room. */
  private record Step(
      NavigableMap<RowKey, byte[]> rows, long bytes, RowKey next, boolean isShort) {}

  private static final class Scan {
    final KeyRange keys;
    RowKey next;
    int stepRows;
    boolean isReading;
    long startedNanos;
    boolean isRepeated;

    /** How many steps have ended. Of a step and its repeat, only the first to end counts. */
    long steps;

    /** Whether it was abandoned during the step, so that the rows met may have changed unseen. */
    boolean wasAbandoned;

    /** Whether the range may have rows before {@link #next} that the next waiter would miss. */
    boolean isStale;

    @Nullable Waiter waiter;

    Scan(RangeRead range) {
      this.keys = range.keys;
      this.next = range.next;
    }
  }

  private final AppliedState state;
  private final PipelineHost host;
  private final PendingRows pending;

  /** Those with a waiter, the earliest deadline first. */
  private final SequencedSet<Scan> awaited = new LinkedHashSet<>();

  /** Those without, by their first keys. No two overlap. */
  private final NavigableMap<RowKey, Scan> abandoned = new TreeMap<>();

  /** Awaited scans that are due for a step. */
  private final SequencedSet<Scan> due = new LinkedHashSet<>();

  /** Awaited scans that have met a row for which there was no room. */
  private final SequencedSet<Scan> stopped = new LinkedHashSet<>();

  private final OldRecordBytes held;
  private final Map<Reader, Long> heldBy = new HashMap<>();

  /** Reads on without room, so that writes cannot all stop each other. */
  private @Nullable Reader favoured;

  private int runningSteps;

  RangeScans(AppliedState state, PipelineHost host, PendingRows pending, long maxBytes) {
    this.held = new OldRecordBytes(maxBytes);
    this.state = state;
    this.host = host;
    this.pending = pending;
  }

  /** Reads until the range {@link RangeRead#isRead}. Answers once, at once or later. */
  void read(RangeRead range, Reader reader) {
    Scan scan = abandoned.get(range.next);
    if (scan != null && scan.keys.equals(range.keys)) {
      abandoned.remove(range.next);
    } else {
      scan = new Scan(range);
    }
    scan.waiter = new Waiter(range, reader, host.nanoTime() + MAX_WAIT_NANOS);
    awaited.add(scan);
    if (!scan.isReading) {
      advance(scan);
    } else if (!scan.isRepeated && host.nanoTime() - scan.startedNanos >= REPEAT_NANOS) {
      scan.isRepeated = true;
      run(scan);
    }
    startSteps();
  }

  /** Frees the rows of a write that has been decided or refused. */
  void release(Reader reader) {
    if (favoured == null && heldBy.isEmpty()) {
      return;
    }
    held.add(-Objects.requireNonNullElse(heldBy.remove(reader), 0L));
    if (reader.equals(favoured)) {
      favoured = null;
    }
    startSteps();
  }

  /** Starts no further step, and answers nobody. */
  void end() {
    awaited.forEach(scan -> scan.waiter = null);
    due.clear();
    stopped.clear();
  }

  /** Must see every effect that is decided. */
  void onDecided(Effect effect) {
    Scan scan = abandoned.isEmpty() || effect.after() == null ? null : abandonedAt(effect.key());
    if (scan != null) {
      scan.isStale = true;
      if (!scan.isReading) {
        abandoned.remove(scan.keys.from());
      }
    }
  }

  /** Answers the writes that have waited long enough. */
  void poll() {
    while (!awaited.isEmpty()) {
      Waiter waiter = Objects.requireNonNull(awaited.getFirst().waiter);
      if (host.nanoTime() - waiter.deadlineNanos < 0) {
        return;
      }
      if (awaited.getFirst().isReading) {
        abandon(awaited.getFirst(), waiter.range);
      } else {
        answer(awaited.getFirst(), false);
      }
    }
  }

  private void abandon(Scan scan, RangeRead range) {
    scan.wasAbandoned = true;
    scan.isStale |= !range.stored.isEmpty() || !pending.liveIn(scan.keys).isEmpty();
    Scan overlapped = abandonedAt(scan.keys.from());
    abandoned.subMap((overlapped == null ? scan : overlapped).keys.from(), scan.keys.to()).clear();
    if (abandoned.size() == MAX_ABANDONED_SCANS) {
      abandoned.pollFirstEntry();
    }
    abandoned.put(scan.keys.from(), scan);
    answer(scan, false);
  }

  private @Nullable Scan abandonedAt(RowKey key) {
    Map.Entry<RowKey, Scan> entry = abandoned.floorEntry(key);
    return entry != null && entry.getValue().keys.contains(key) ? entry.getValue() : null;
  }

  private void advance(Scan scan) {
    if (scan.waiter == null) {
      return;
    }
    RangeRead range = scan.waiter.range;
    range.next = scan.next;
    if (range.isRead(pending)) {
      answer(scan, true);
    } else {
      due.add(scan);
    }
  }

  private void startSteps() {
    if (!stopped.isEmpty() && !held.isFull()) {
      due.add(stopped.removeLast());
    } else if (!stopped.isEmpty() && favoured == null) {
      favour(waiterOf(stopped.getLast()).reader); // The latest has the most time left.
    }
    while (runningSteps < MAX_RUNNING_STEPS && !due.isEmpty()) {
      start(due.removeFirst());
    }
  }

  private void favour(Reader reader) {
    favoured = reader;
    for (Scan scan : stopped.stream().filter(this::isFavoured).toList()) {
      stopped.remove(scan);
      due.addFirst(scan);
    }
  }

  private boolean isFavoured(Scan scan) {
    return waiterOf(scan).reader.equals(favoured);
  }

  private static Waiter waiterOf(Scan scan) {
    return Objects.requireNonNull(scan.waiter);
  }

  private void start(Scan scan) {
    RangeRead range = waiterOf(scan).range;
    int missing = range.limit - range.stored.size();
    scan.stepRows = Math.min(Math.max(missing, 2 * scan.stepRows), MAX_STEP_ROWS);
    scan.isReading = true;
    scan.isRepeated = false;
    scan.startedNanos = host.nanoTime();
    run(scan);
  }

  private void run(Scan scan) {
    runningSteps++;
    boolean needsRoom = !isFavoured(scan);
    long number = scan.steps;
    RowKey from = scan.next;
    int maxRows = scan.stepRows;
    host.runSearch(() -> step(scan, number, from, maxRows, needsRoom));
  }

  /** On a reading thread. */
  private void step(Scan scan, long number, RowKey from, int maxRows, boolean needsRoom) {
    NavigableMap<RowKey, byte[]> rows = new TreeMap<>();
    long bytes = 0;
    Step step = null;
    try (NamespaceView view = state.views().acquire()) {
      if (view == null) {
        return;
      }
      try (StoreCursor cursor = view.rows().cursor(from.bytes(), scan.keys.to().bytes())) {
        while (step == null) {
          if (rows.size() == maxRows) {
            step = new Step(rows, bytes, new RowKey(Keys.after(rows.lastKey().bytes())), false);
          } else if (!cursor.next()) {
            step = new Step(rows, bytes, scan.keys.to(), false);
          } else if (needsRoom && held.isFull()) {
            step = new Step(rows, bytes, new RowKey(cursor.copyKey()), true);
          } else {
            long cost = (long) ROW_BYTES + cursor.keyLength() + cursor.valueLength();
            held.add(cost);
            bytes += cost;
            byte[] value = Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength());
            rows.put(new RowKey(cursor.copyKey()), value);
          }
        }
      }
    } finally {
      held.add(step == null ? -bytes : 0);
      Step result = step;
      host.runOnPipeline(() -> onEnded(scan, number, result));
    }
  }

  private void onEnded(Scan scan, long number, @Nullable Step step) {
    runningSteps--;
    if (number != scan.steps) {
      held.add(step == null ? 0 : -step.bytes);
    } else if (step == null) {
      scan.steps++;
      abandoned.remove(scan.keys.from(), scan);
      answer(scan, false);
    } else {
      scan.steps++;
      onStep(scan, step);
    }
    startSteps();
  }

  private void onStep(Scan scan, Step step) {
    if (scan.isStale || scan.wasAbandoned || scan.waiter == null) {
      RowKey firstMet = step.rows.isEmpty() ? step.next : step.rows.firstKey();
      scan.next = scan.isStale ? scan.keys.from() : firstMet;
      held.add(-step.bytes);
    } else {
      scan.next = step.next;
      step.rows.keySet().removeIf(pending::isDeleted);
      scan.waiter.range.stored.putAll(step.rows);
      heldBy.merge(scan.waiter.reader, step.bytes, Long::sum);
    }
    scan.isReading = false;
    scan.isStale = false;
    scan.wasAbandoned = false;
    advance(scan);
    if (step.isShort && scan.waiter != null && !isFavoured(scan)) {
      due.remove(scan);
      stopped.add(scan);
    }
  }

  private void answer(Scan scan, boolean succeeded) {
    Waiter waiter = scan.waiter;
    if (waiter != null) {
      scan.waiter = null;
      awaited.remove(scan);
      due.remove(scan);
      stopped.remove(scan);
      waiter.reader.onScanned(succeeded);
    }
  }
}
