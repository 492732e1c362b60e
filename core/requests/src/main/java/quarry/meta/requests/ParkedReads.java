package quarry.meta.requests;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.check.ReadGate.Verdict;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;

/**
 * Holds one loop's reads until the gate lets them through. Called on that loop, except for {@link
 * #wake}.
 */
final class ParkedReads {
  /** About a tenth of a second at full rate. Beyond that, another node would answer sooner. */
  static final int MAX_PARKED = 65_536;

  /** The core thread says when the gate moves, but it may be stuck, and a refusal needs no move. */
  static final long LOOK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Reply OVERLOADED =
      Replies.overloaded("too many reads are waiting at this node");

  private final Loop loop;
  private final ReadGate gate;
  private final Runnable requestCheck;
  private final Consumer<Call> serve;
  private final RequestCounters counters;
  private final RefusalPace refusals;
  private final ArrayDeque<Call> parked = new ArrayDeque<>();
  private final AtomicBoolean wantsWaking = new AtomicBoolean();
  private final Runnable releaseTask = this::release;
  private final Runnable timerTask = this::onTimer;
  private int parkedReads;
  private boolean timerSet;

  ParkedReads(
      Loop loop,
      ReadGate gate,
      Runnable requestCheck,
      Consumer<Call> serve,
      RequestCounters counters) {
    this.loop = loop;
    this.gate = gate;
    this.requestCheck = requestCheck;
    this.serve = serve;
    this.counters = counters;
    this.refusals = new RefusalPace(gate);
  }

  int size() {
    return parkedReads;
  }

  void admit(Call read) {
    // Behind a parked read, one that must wait shares its fate, and need not read the clocks.
    boolean follows = !parked.isEmpty() && read.ticket() > gate.confirmedTicket();
    Verdict verdict = follows ? Verdict.WAIT : judge(read);
    long delay = verdict == Verdict.REFUSE ? refusals.delayNanos(loop.nanos()) : 0;
    if (delay > 0) {
      refuseAfter(delay, read, Freshness.LAGGING);
      return;
    }
    if (settle(read, verdict)) {
      return;
    }
    if (parkedReads + read.size() > MAX_PARKED) {
      refuse(read, OVERLOADED);
      return;
    }
    parked.add(read);
    parkedReads += read.size();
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
    Call judged = null;
    Verdict verdict = Verdict.WAIT;
    for (Call read = parked.poll(); read != null; read = parked.poll()) {
      if (judged == null || !waitAlike(judged, read)) {
        judged = read;
        verdict = judge(read);
      }
      parkedReads -= read.size();
      if (!settle(read, verdict)) {
        parked.addFirst(read);
        parkedReads += read.size();
        setTimer();
        return;
      }
    }
    wantsWaking.set(false);
  }

  private void setTimer() {
    if (!timerSet) {
      timerSet = true;
      loop.schedule(timerTask, LOOK_AGAIN_NANOS);
    }
  }

  private void onTimer() {
    timerSet = false;
    release();
  }

  /** Whether one verdict, reached after both arrived, holds for both. */
  private static boolean waitAlike(Call one, Call other) {
    return one.ticket() == other.ticket()
        && one.request().getMinIndex() == other.request().getMinIndex();
  }

  private Verdict judge(Call read) {
    return gate.judge(read.ticket(), read.request().getMinIndex());
  }

  /** Serves or refuses a read, or returns false if it must wait. */
  private boolean settle(Call read, Verdict verdict) {
    if (verdict == Verdict.SERVE) {
      counters.reads.add(read.size());
      serve.accept(read);
    } else if (verdict == Verdict.REFUSE) {
      refuse(read, refusalOf(read));
    }
    return verdict != Verdict.WAIT;
  }

  private Reply refusalOf(Call read) {
    if (read.request().getMinIndex() == 0 || !gate.isServing()) {
      return Freshness.LAGGING;
    }
    // The node may have begun to serve since the verdict, and only a check shows it to be current.
    boolean isChecked = read.ticket() <= gate.confirmedTicket();
    return isChecked && HistoryGuard.differ(read, gate) ? HistoryGuard.OTHER : Replies.INDEX_AHEAD;
  }

  /** Refuses a read that has just arrived, at a pace that leaves the loop time for other work. */
  void refuseForLoad(Call read, Reply refusal) {
    refuseAfter(refusals.delayForLoadNanos(loop.nanos()), read, refusal);
  }

  private void refuseAfter(long nanos, Call read, Reply refusal) {
    if (nanos == 0) {
      refuse(read, refusal);
    } else {
      loop.schedule(() -> refuse(read, refusal), nanos);
    }
  }

  void refuse(Call read, Reply refusal) {
    counters.refusedReads.add(read.size());
    read.finish(refusal);
  }
}
