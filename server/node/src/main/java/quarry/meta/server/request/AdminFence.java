package quarry.meta.server.request;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Keeps an operator's request that the network delayed from following a later one. Thread-safe.
 *
 * <p>Each carries a pass as its {@code decide_by}. The leader hands those out with its refusals,
 * and all of them end when it takes up any operator's request, or stops leading. A caller that
 * still waits sends its request again with the new pass. One that has moved on does not.
 */
public final class AdminFence implements RequestHandler {
  /** Bounds how late a request can be when no other has come since. */
  static final Duration PASS_LIFE = Duration.ofSeconds(5);

  private static final Reply TOO_LATE =
      Replies.unavailable("the request reached the leader too late, or after another operator's")
          .toBuilder()
          .setCause(Cause.TOO_LATE)
          .build();

  private final RequestHandler next;
  private final LongSupplier leadingTerm;
  private final Supplier<Reply> notLeader;
  private final LongSupplier nanoClock;
  private final SecureRandom random = new SecureRandom();

  // Guarded by this.
  private long passTerm;
  private long passId;

  /**
   * @param leadingTerm is 0 while this node does not lead
   */
  public AdminFence(
      RequestHandler next,
      LongSupplier leadingTerm,
      Supplier<Reply> notLeader,
      LongSupplier nanoClock) {
    this.next = next;
    this.leadingTerm = leadingTerm;
    this.notLeader = notLeader;
    this.nanoClock = nanoClock;
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (request.hasAdmin()) {
      admit(request, done);
    } else {
      next.handle(request, done);
    }
  }

  /** The lock is held while a request is passed on, so that they are queued in this order. */
  private synchronized void admit(Request request, Consumer<Reply> done) {
    long leading = leadingTerm.getAsLong();
    if (leading != passTerm) {
      passTerm = leading;
      endPasses();
    }
    LeaderTime pass = request.getDecideBy();
    long now = nanoClock.getAsLong();
    // Clients of releases up to 0.2.0 carry none.
    if (!request.hasDecideBy()
        || (leading != 0 && pass.getClock() == passId && now - pass.getNanos() <= 0)) {
      endPasses();
      next.handle(request, done);
    } else if (leading == 0) {
      done.accept(notLeader.get());
    } else {
      LeaderTime.Builder fresh =
          LeaderTime.newBuilder().setClock(passId).setNanos(now + PASS_LIFE.toNanos());
      done.accept(TOO_LATE.toBuilder().setLeaderTime(fresh).build());
    }
  }

  private void endPasses() {
    passId = random.nextLong() | 1;
  }
}
