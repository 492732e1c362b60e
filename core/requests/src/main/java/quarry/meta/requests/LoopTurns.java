package quarry.meta.requests;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;

/**
 * Shares one event loop by credential. In a turn of the loop each gets a fraction of a millisecond,
 * however many connections it has. Its other reads wait until the loop has looked at its sockets
 * again, and if they are many, their connections are not read meanwhile. Called on the loop.
 *
 * <p>In the order of arrival, a short stall of a busy loop would make every read late until the
 * backlog had gone, which takes many times as long. So a read that is late already steps aside for
 * those that are not, within bounds. See journal/bursts.md.
 */
final class LoopTurns implements Consumer<Call> {
  /** A read that lies unseen in a socket may miss a check, and have to wait for the next. */
  static final long TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

  /** Work is counted in stats. A turn's time begins to count after this many. */
  static final int UNTIMED_STATS = 256;

  /** Also bounds the reads that are only started in a turn, and take their time later. */
  static final int STATS_PER_TURN = 4096;

  /** Behind this many of its credential's, a read holds up its connection. */
  static final int CROWDED_READS = 2048;

  /** A loop that keeps up answers all that one check releases in less. */
  static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** After waiting this long a read goes first again. */
  static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With this much work aside, a credential's reads go in the order of their arrival. */
  static final int MAX_STATS_ASIDE = 32_768;

  private record Waiting(Call read, long sinceNanos) {}

  private static final class Share {
    final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
    final ArrayDeque<Waiting> aside = new ArrayDeque<>(0);
    int waitingReads;
    int statsAside;
    int spent;
    long turnEndNanos;

    boolean isEmpty() {
      return waiting.isEmpty() && aside.isEmpty();
    }

    void add(Call read, long now) {
      waiting.add(new Waiting(read, now));
      waitingReads += read.size();
      read.holdInput(waitingReads > CROWDED_READS);
    }

    /** Takes out the read whose turn it is. There must be one. */
    Waiting next(long now) {
      while (statsAside < MAX_STATS_ASIDE && hasWaited(waiting, LATE_NANOS, now)) {
        Waiting late = endWait();
        aside.add(late);
        statsAside += late.read.work();
      }
      if (!waiting.isEmpty()
          && statsAside < MAX_STATS_ASIDE
          && !hasWaited(aside, OVERDUE_NANOS, now)) {
        return endWait();
      }
      Waiting oldest = aside.removeFirst();
      statsAside -= oldest.read.work();
      return oldest;
    }

    private Waiting endWait() {
      Waiting first = waiting.removeFirst();
      waitingReads -= first.read.size();
      first.read.holdInput(false);
      return first;
    }

    private static boolean hasWaited(ArrayDeque<Waiting> queue, long nanos, long now) {
      return !queue.isEmpty() && now - queue.getFirst().sinceNanos > nanos;
    }

    boolean hasRoom(long now) {
      return spent < UNTIMED_STATS || (spent < STATS_PER_TURN && now - turnEndNanos < 0);
    }
  }

  private final Loop loop;
  private final LoadShedder shedder;
  private final Consumer<Call> answer;
  private final Map<String, Share> shares = new HashMap<>();
  private boolean isTurnScheduled;

  LoopTurns(Loop loop, LoadShedder shedder, Consumer<Call> answer) {
    this.loop = loop;
    this.shedder = shedder;
    this.answer = answer;
  }

  @Override
  public void accept(Call read) {
    Share share = shares.computeIfAbsent(read.credential(), _ -> new Share());
    long now = loop.nanos();
    if (share.hasRoom(now) && share.isEmpty()) {
      pass(share, read, 0, now);
    } else {
      share.add(read, now);
    }
  }

  int waitingReads(String credential) {
    Share share = shares.get(credential);
    return share == null ? 0 : share.waitingReads;
  }

  private void pass(Share share, Call read, long waitedNanos, long now) {
    Reply refusal = shedder.refusalOf(read, waitedNanos, now);
    if (refusal != null) {
      read.finish(refusal);
      return;
    }
    if (share.spent < UNTIMED_STATS) {
      share.turnEndNanos = now + TURN_NANOS;
    }
    share.spent += read.work();
    if (share.spent >= UNTIMED_STATS && !isTurnScheduled) {
      isTurnScheduled = true;
      // Unlike a task, a timer waits until the loop has been through its sockets.
      loop.schedule(this::onTurn, 0);
    }
    answer.accept(read);
  }

  private void onTurn() {
    isTurnScheduled = false;
    shares.values().removeIf(Share::isEmpty);
    for (Share share : List.copyOf(shares.values())) {
      share.spent = 0;
      for (long now = loop.nanos(); share.hasRoom(now) && !share.isEmpty(); now = loop.nanos()) {
        resume(share, share.next(now), now);
      }
    }
  }

  private void resume(Share share, Waiting first, long now) {
    first.read.resume(read -> pass(share, read, now - first.sinceNanos, now));
  }
}
