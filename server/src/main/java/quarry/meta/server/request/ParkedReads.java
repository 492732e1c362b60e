package quarry.meta.server.request;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.check.ReadGate.Verdict;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Holds one event loop's reads until the gate lets them through. Called on that loop, except for
 * {@link #wake}.
 */
final class ParkedReads {
  /** About a tenth of a second at full rate. Beyond that, another node would answer sooner. */
  private static final int MAX_PARKED = 65_536;

  private static final Reply LAGGING =
      Replies.unavailable("this node is cut off or too far behind to answer reads");
  private static final Reply INDEX_AHEAD =
      Replies.unavailable("minIndex is beyond the end of this cluster's log");
  private static final Reply OVERLOADED =
      Replies.unavailable("too many reads are waiting at this node");

  /** A read, and what to do with it once it may be answered. */
  record Read(Request request, Consumer<Reply> done, long ticket, Consumer<Read> serve) {
    /** Whether one verdict, reached after both arrived, holds for both. */
    boolean waitsLike(Read other) {
      return ticket == other.ticket && request.getMinIndex() == other.request.getMinIndex();
    }
  }

  private final EventExecutor loop;
  private final ReadGate gate;
  private final Runnable requestCheck;
  private final RequestCounters counters;
  private final ArrayDeque<Read> parked = new ArrayDeque<>();
  private final AtomicBoolean wantsWaking = new AtomicBoolean();
  private final Runnable releaseTask = this::release;

  ParkedReads(EventExecutor loop, ReadGate gate, Runnable requestCheck, RequestCounters counters) {
    this.loop = loop;
    this.gate = gate;
    this.requestCheck = requestCheck;
    this.counters = counters;
  }

  void admit(Read read) {
    // Behind a parked read, one that must wait shares its fate, and need not read the clocks.
    boolean follows = !parked.isEmpty() && read.ticket() > gate.confirmedTicket();
    if (!follows && settle(read, judge(read))) {
      return;
    }
    if (parked.size() >= MAX_PARKED) {
      refuse(read, OVERLOADED);
      return;
    }
    parked.add(read);
    if (gate.isFirstToWait(read.ticket())) {
      requestCheck.run();
    }
    if (parked.size() == 1) {
      release();
    }
  }

  /** Called on the core thread when the gate has moved. */
  void wake() {
    if (wantsWaking.get() && wantsWaking.getAndSet(false)) {
      loop.execute(releaseTask);
    }
  }

  private void release() {
    // Set before looking at the gate, so that no advance can fall between the look and the flag.
    wantsWaking.set(true);
    Read judged = null;
    Verdict verdict = Verdict.WAIT;
    for (Read read = parked.poll(); read != null; read = parked.poll()) {
      if (judged == null || !judged.waitsLike(read)) {
        judged = read;
        verdict = judge(read);
      }
      if (!settle(read, verdict)) {
        parked.addFirst(read);
        return;
      }
    }
    wantsWaking.set(false);
  }

  private Verdict judge(Read read) {
    return gate.judge(read.ticket(), read.request().getMinIndex());
  }

  /** Serves or refuses a read, or returns false if it must wait. */
  private boolean settle(Read read, Verdict verdict) {
    if (verdict == Verdict.SERVE) {
      counters.reads.increment();
      read.serve().accept(read);
    } else if (verdict == Verdict.REFUSE) {
      boolean ahead = read.request().getMinIndex() != 0 && gate.isServing();
      refuse(read, ahead ? INDEX_AHEAD : LAGGING);
    }
    return verdict != Verdict.WAIT;
  }

  private void refuse(Read read, Reply refusal) {
    counters.refusedReads.increment();
    read.done().accept(refusal);
  }
}
