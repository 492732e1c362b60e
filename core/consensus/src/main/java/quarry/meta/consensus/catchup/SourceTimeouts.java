package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_PATIENCE_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.MIN_PATIENCE_NANOS;

import org.jspecify.annotations.Nullable;

/** Decides when a {@link CheckpointReceiver} has waited too long for its source. */
final class SourceTimeouts {
  /**
   * A source that answers but makes no checkpoint for this long is given up, and the next gets
   * twice as long. So no size is too large.
   */
  static final long PREPARING_NANOS = SECONDS.toNanos(60);

  /** After this long, a source that has not been tried is the better hope. */
  private static final long SLOW_START_NANOS = SECONDS.toNanos(10);

  /** The members further ahead have the same files, so a silent one is not waited for long. */
  private static final long CHAIN_PATIENCE_NANOS = SECONDS.toNanos(3);

  /** Each doubles when it runs out, so that what is slow at every source still ends. */
  private long preparingFactor = 1;

  private long chunkLimitNanos = MAX_PATIENCE_NANOS;
  private long chosenNanos;

  /** When the source last had a good reason to send nothing. */
  private long owedNanos;

  private long heardNanos;

  void onChosen(long now) {
    chosenNanos = now;
    owedNanos = now;
    heardNanos = now;
  }

  void onHeard(long now) {
    heardNanos = now;
  }

  /** Notes that the source has had a good reason to send nothing until now. */
  void excuse(long now) {
    owedNanos = now;
  }

  /**
   * Whether the source has not been heard for too long.
   *
   * @param active the download, if this source is sending it
   * @param replaceable whether other members of the chain have the same files
   */
  boolean isSilent(@Nullable Download active, boolean replaceable, long now) {
    return now - heardNanos > patienceNanos(active, replaceable);
  }

  private long patienceNanos(@Nullable Download active, boolean replaceable) {
    if (replaceable) {
      return CHAIN_PATIENCE_NANOS;
    }
    long investedNanos = (active == null ? heardNanos : active.advancedNanos()) - chosenNanos;
    return Math.clamp(investedNanos, MIN_PATIENCE_NANOS, MAX_PATIENCE_NANOS);
  }

  /** For a source that has yet to send a manifest. */
  boolean isSlowToBegin(long now) {
    return now - owedNanos > SLOW_START_NANOS;
  }

  /** How long the source has owed a chunk. */
  long stalledNanos(Download active, long now) {
    return Math.min(now - active.advancedNanos(), now - owedNanos);
  }

  /**
   * Whether the source has owed a manifest or a chunk for too long. If so, the next gets longer.
   */
  boolean hasHung(@Nullable Download active, long now) {
    if (active != null) {
      boolean hung = stalledNanos(active, now) > chunkLimitNanos;
      chunkLimitNanos *= hung ? 2 : 1;
      return hung;
    }
    long limit = preparingFactor * PREPARING_NANOS;
    boolean hung = now - owedNanos > limit;
    preparingFactor *= hung ? 2 : 1;
    return hung;
  }
}
