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

  private record Waiting(Call read, long sinceNanos) {}

  private static final class Share {
    final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
    int waitingReads;
    int spent;
    long turnEndNanos;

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
    if (share.hasRoom(now) && share.waiting.isEmpty()) {
      pass(share, read, 0, now);
    } else {
      share.waiting.add(new Waiting(read, now));
      share.waitingReads += read.size();
      read.holdInput(share.waitingReads > CROWDED_READS);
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
    shares.values().removeIf(share -> share.waiting.isEmpty());
    for (Share share : List.copyOf(shares.values())) {
      share.spent = 0;
      for (long now = loop.nanos();
          share.hasRoom(now) && !share.waiting.isEmpty();
          now = loop.nanos()) {
        resume(share, share.waiting.removeFirst(), now);
      }
    }
  }

  private void resume(Share share, Waiting first, long now) {
    share.waitingReads -= first.read.size();
    first.read.holdInput(false);
    first.read.resume(read -> pass(share, read, now - first.sinceNanos, now));
  }
}
