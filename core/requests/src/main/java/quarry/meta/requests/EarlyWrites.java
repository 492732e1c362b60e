package quarry.meta.requests;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quarry.meta.protocol.call.Call;

/**
 * Holds the writes that reach a new leader before it has applied its log. Refused, their clients
 * would back off, try one write, and only then send their backlogs again.
 *
 * <p>A write is held before anything is judged of it, so that this is only a delay on its way. The
 * connections' budgets bound how many wait. See journal/failover-waits.md. Called on the loop.
 */
public final class EarlyWrites implements Consumer<Call> {
  /** A leader that takes longer may never start, and a refusal tells that nothing was done. */
  static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long LOOK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Loop loop;
  private final LongSupplier startingTerm;
  private final Consumer<Call> next;
  private final ArrayDeque<Call> held = new ArrayDeque<>();
  private long heldTerm;
  private long heldSince;

  /**
   * @param startingTerm the term that this node has won and takes no writes in yet, or else 0
   */
  public EarlyWrites(Loop loop, LongSupplier startingTerm, Consumer<Call> next) {
    this.loop = loop;
    this.startingTerm = startingTerm;
    this.next = next;
  }

  @Override
  public void accept(Call write) {
    if (!held.isEmpty()) {
      held.add(write);
    } else if (mustWait()) {
      held.add(write);
      loop.schedule(this::release, LOOK_AGAIN_NANOS);
    } else {
      next.accept(write);
    }
  }

  private void release() {
    if (mustWait()) {
      loop.schedule(this::release, LOOK_AGAIN_NANOS);
      return;
    }
    while (!held.isEmpty()) {
      held.removeFirst().resume(next);
    }
  }

  private boolean mustWait() {
    long term = startingTerm.getAsLong();
    if (term != 0 && term != heldTerm) {
      heldTerm = term;
      heldSince = loop.nanos();
    }
    return term != 0 && loop.nanos() - heldSince < MAX_HOLD_NANOS;
  }
}
