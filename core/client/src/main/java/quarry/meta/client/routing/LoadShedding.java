package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Decides when waiting reads are refused before their deadline. A burst, a deep pipeline and the
 * backlog of a failover are all worked off in time, and are left alone. Only reads that go on
 * arriving faster than busy nodes answer can never all be served. The smaller that excess is, the
 * longer it is borne, since nodes that restart are back before its reads run out of time.
 */
final class LoadShedding {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(250);

  /**
   * Shedding begins after this many samples of growth in a row. It ends after as many in which
   * nothing was shed, or the nodes took every waiting read.
   */
  private static final int SAMPLES = 4;

  /** The least wait at which it begins. */
  private static final long BEGIN_WAIT_NANOS = MILLISECONDS.toNanos(1000);

  /** The wait that it allows: enough to keep the nodes fed. */
  private static final long ALLOWED_WAIT_NANOS = MILLISECONDS.toNanos(100);

  /** So few reads cost nothing to keep, and may be a pool of blocking callers that is starting. */
  private static final int FEW_READS = 32;

  private long sampledAt;
  private int sampledUnanswered;
  private int growingSamples;
  private long growingSince;
  private boolean turnedAway;
  private boolean hasShed;
  private boolean hasEmptied;
  private int samplesLeft;

  LoadShedding(long now) {
    this.sampledAt = now;
    this.growingSince = now;
  }

  /** The host has refused a call, so the queue would have grown if it could. */
  void onTurnedAway() {
    turnedAway = true;
  }

  /**
   * Takes from the queue the reads that should be refused now.
   *
   * @param owed counts the reads at nodes, whose return to the queue is no growth
   * @param nodesAreBusy whether the reads wait for load, and not for a node to come back
   */
  List<Call> shed(ArrayDeque<Call> reads, IntSupplier owed, boolean nodesAreBusy, long now) {
    hasEmptied |= reads.isEmpty();
    if (now - sampledAt >= SAMPLE_NANOS) {
      sample(reads, reads.size() + owed.getAsInt(), nodesAreBusy, now);
    }
    List<Call> shed = new ArrayList<>(0);
    while (samplesLeft > 0 && nodesAreBusy && waitOfOldest(reads, now) > ALLOWED_WAIT_NANOS) {
      shed.add(reads.removeFirst());
      hasShed = true;
    }
    return shed;
  }

  private void sample(ArrayDeque<Call> reads, int unanswered, boolean nodesAreBusy, long now) {
    boolean grew = nodesAreBusy && (turnedAway || unanswered > sampledUnanswered);
    growingSamples = grew ? growingSamples + 1 : 0;
    if (waitOfOldest(reads, now) < ALLOWED_WAIT_NANOS) {
      growingSince = now;
    }
    boolean begins =
        growingSamples >= SAMPLES
            && (turnedAway || unanswered > FEW_READS)
            && waitOfOldest(reads, now) > BEGIN_WAIT_NANOS
            && willRunOut(reads.getFirst(), now);
    samplesLeft = begins || (hasShed && !hasEmptied) ? SAMPLES : Math.max(0, samplesLeft - 1);
    hasShed = false;
    hasEmptied = false;
    sampledAt = now;
    sampledUnanswered = unanswered;
    turnedAway = false;
  }

  /**
   * Whether, one timeout from now, reads would spend most of their time in the queue. It goes by
   * the whole backlog's growth, of which one busy second says little.
   */
  private boolean willRunOut(Call oldest, long now) {
    double waited = (double) oldest.waitedNanos(now);
    double growth = waited / (now - growingSince);
    return waited / oldest.timeoutNanos + growth > 0.75;
  }

  private static long waitOfOldest(ArrayDeque<Call> reads, long now) {
    Call oldest = reads.peekFirst();
    return oldest == null ? 0 : oldest.waitedNanos(now);
  }
}
