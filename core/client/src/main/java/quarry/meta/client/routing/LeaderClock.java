package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;

/**
 * Turns a call's deadline into a time that the leader's clock will have passed by then. A write
 * that carries it as {@code decide_by} is decided before the call ends, or never. However long a
 * forwarded write waits for its outcome, that is also within {@link Limits#HTTP_WRITE_TIME} of its
 * start. The client's own writes get at least that long, since the margin would leave a shorter
 * call no time.
 *
 * <p>This assumes that over any interval the leader's clock falls behind this one by at most a
 * second and a tenth of the interval. Nothing is assumed of what either clock reads.
 */
final class LeaderClock {
  private static final long MARGIN_NANOS = SECONDS.toNanos(1);
  private static final int DRIFT_DIVISOR = 10;

  /** Until there is one, writes name no clock, and the leader's refusal brings a reading. */
  private LeaderTime reading = LeaderTime.getDefaultInstance();

  /** The leader took the reading before this. */
  private long heardAt;

  void onReply(Reply reply, long now) {
    if (reply.hasLeaderTime()) {
      reading = reply.getLeaderTime();
      heardAt = now;
    }
  }

  LeaderTime boundFor(Call call) {
    return reading.toBuilder().setNanos(reading.getNanos() + allowanceNanos(call, heardAt)).build();
  }

  /** Whether the bound lies after the reading, so that a further attempt could be in time. */
  boolean leavesTimeFor(Call call) {
    return allowanceNanos(call, heardAt) > 0;
  }

  /** How long the leader would have to decide a write, and answer it, if it were sent now. */
  static long usableNanos(Call call, long now) {
    long left = call.deadline - now;
    return call.isBounded() ? Math.min(left, allowanceNanos(call, now)) : left;
  }

  private static long allowanceNanos(Call call, long since) {
    long beyondHttp = call.timeoutNanos - Limits.HTTP_WRITE_TIME.toNanos();
    long end = call.deadline - (call.expires() ? Math.min(0, beyondHttp) : Math.max(0, beyondHttp));
    long interval = end - since;
    return interval - interval / DRIFT_DIVISOR - MARGIN_NANOS;
  }
}
