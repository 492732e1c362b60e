package quarry.meta.protocol.call;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quarry.meta.protocol.Operation;

/**
 * One connection's share of the read workers. Only a few milliseconds of its work may be queued for
 * them, and the rest waits here, so the workers' queues take connections in turn and a greedy
 * client delays mostly itself. Nothing is passed on while the client is not reading its replies.
 * Used on the connection's loop; the connection bounds how many reads it holds.
 */
public final class FairShare {
  /** A list's cost is known only afterwards, so each is taken to be like those before it. */
  private static final int LIST_BYTES_QUEUED = 256 << 10;

  private static final int MIN_LISTS = 2;
  private static final int MAX_LISTS = 64;

  /** The mean covers about the last eight replies. */
  private static final int MEAN_SHIFT = 3;

  private static final int MAX_STATS = 192;

  /** So many reads of one kind may always wait here. */
  private static final int FEW_HELD = 256;

  private final Window stats = new Window(MAX_STATS, MAX_STATS);
  private final Window lists = new Window(MIN_LISTS, MAX_LISTS);

  /** Pages of megabytes; enough for a mirror's parallel ranges. */
  private final Window scans = new Window(16, 16);

  /** Mostly waiting for news rather than working. */
  private final Window changes = new Window(1024, 1024);

  private final BooleanSupplier isWritable;
  private final Runnable onTurnCame;
  private int awaitingTurn;
  private int awaitingPages;
  private boolean isYielding;

  public FairShare(BooleanSupplier isWritable) {
    this(isWritable, () -> {});
  }

  /** Runs the task whenever {@link #awaitsTurn} has become false. */
  public FairShare(BooleanSupplier isWritable, Runnable onTurnCame) {
    this.onTurnCame = onTurnCame;
    this.isWritable = isWritable;
  }

  /** Whether some of its reads wait because its credential has had its turn of the loop. */
  public boolean awaitsTurn() {
    return awaitingTurn > 0;
  }

  public void countAwaitingTurn(int change) {
    awaitingTurn += change;
    if (awaitingTurn == 0) {
      onTurnCame.run();
    }
  }

  /** Whether one of its reads waits because a voter's writes need the time. */
  public boolean isYielding() {
    return isYielding;
  }

  public void setYielding(boolean yields) {
    isYielding = yields;
  }

  /** Whether its batches, with so many pages more, ask less of the disk than a window of stats. */
  public boolean mayAwaitPages(int more) {
    return awaitingPages + more < MAX_STATS;
  }

  public void countAwaitingPages(int change) {
    awaitingPages += change;
  }

  /** False while the caller has left so many replies unread that it should get no more. */
  public boolean isWritable() {
    return isWritable.getAsBoolean();
  }

  Window windowOf(Operation.Queue queue) {
    return switch (queue) {
      case STATS -> stats;
      case LISTS -> lists;
      case SCANS -> scans;
      case CHANGES -> changes;
    };
  }

  /** Whether one more read would have its place soon, or wait only for the client to read. */
  public boolean hasPlaceSoon(Operation.Queue queue, LongSupplier nanoClock) {
    Window window = windowOf(queue);
    return window.waitLimit.admits(window.held.size(), nanoClock) || !isWritable();
  }

  /** The client is reading its replies again. */
  public void resume() {
    stats.waitLimit.forget();
    lists.waitLimit.forget();
    stats.drain();
    lists.drain();
    scans.drain();
    changes.drain();
  }

  /** The reads of one kind. */
  final class Window {
    private record Held(Call call, Consumer<Call> next) {}

    private final ArrayDeque<Held> held = new ArrayDeque<>(0);
    private final WaitLimit waitLimit = new WaitLimit(FEW_HELD);
    private final int min;
    private final int max;
    private int limit;
    private int meanReplyBytes;
    private int passedOn;
    private boolean draining;

    private Window(int min, int max) {
      this.min = min;
      this.max = max;
      this.limit = max;
    }

    void enter(Call call, Consumer<Call> next) {
      if (held.isEmpty() && hasRoom()) {
        passedOn++;
        next.accept(call);
      } else {
        held.add(new Held(call, next));
      }
    }

    private void drain() {
      // A refusal comes back from inside this loop.
      if (draining) {
        return;
      }
      draining = true;
      while (!held.isEmpty() && hasRoom()) {
        Held first = held.removeFirst();
        passedOn++;
        first.call.resume(first.next);
      }
      draining = false;
    }

    private boolean hasRoom() {
      return passedOn < limit && isWritable();
    }

    void leave(int replyBytes) {
      passedOn--;
      waitLimit.onServed(1);
      meanReplyBytes += (replyBytes - meanReplyBytes) >> MEAN_SHIFT;
      limit = Math.max(min, Math.min(LIST_BYTES_QUEUED / Math.max(1, meanReplyBytes), max));
      drain();
    }
  }
}
