package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.random.RandomGenerator;
import quarry.meta.client.Session;
import quarry.meta.protocol.wire.ErrorCode;

/** A reader of the change stream that now and then falls behind, at times past the log's start. */
final class Follower implements Actor {
  private static final int LONGEST_NAP_MS = 15_000;
  private static final int STEPS_PER_NAP = 40;

  private final Caller caller;
  private final Session session;
  private final ChangeReader changes;
  private final Witness witness;
  private final RandomGenerator random;
  private long cursor;
  private long wakeNanos = System.nanoTime();

  Follower(
      Caller caller,
      Session session,
      ChangeReader changes,
      Witness witness,
      RandomGenerator random) {
    this.caller = caller;
    this.session = session;
    this.changes = changes;
    this.witness = witness;
    this.random = random;
    cursor = witness.cursor();
  }

  @Override
  public void step() {
    if (System.nanoTime() - wakeNanos < 0) {
      return;
    }
    Caller.Result<ChangeReader.Page> page = changes.read(caller, session, cursor);
    boolean compacted = page.call().outcome() == ErrorCode.CURSOR_COMPACTED;
    cursor = compacted ? witness.cursor() : page.value().last();
    if (random.nextInt(STEPS_PER_NAP) == 0) {
      wakeNanos = System.nanoTime() + Duration.ofMillis(random.nextInt(LONGEST_NAP_MS)).toNanos();
    }
  }
}
