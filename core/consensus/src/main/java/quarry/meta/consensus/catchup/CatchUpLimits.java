package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.catchup.CatchUpLimits.MAX_PATIENCE_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.MIN_PATIENCE_NANOS;
import static quarry.meta.consensus.catchup.CatchUpLimits.REPEAT_NANOS;

import quarry.meta.protocol.Limits;

/** The limits on which a checkpoint's source and its receiver must agree, or a copy never ends. */
final class CatchUpLimits {
  /** Without progress for this long, requests are repeated. */
  static final long REPEAT_NANOS = MILLISECONDS.toNanos(400);

  /** Several times the interval at which a waiting receiver repeats its request. */
  static final long PLACE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /**
   * Longer than a source takes to restart a chunk that was lost, or to serve its other receivers.
   */
  static final long STALL_NANOS = SECONDS.toNanos(5);

  /**
   * Another source has other files, so a source that fails is waited for as long as the transfer
   * had run, within these bounds.
   */
  static final long MIN_PATIENCE_NANOS = SECONDS.toNanos(1);

  static final long MAX_PATIENCE_NANOS = SECONDS.toNanos(20);

  /**
   * How long a checkpoint, and the log after it, are kept for a receiver that does not advance. It
   * is long enough for that to restart and resume.
   */
  static final long LEASE_NANOS = SECONDS.toNanos(60);

  /**
   * How long a listener may at first copy from a source that needs the room. It keeps the files
   * that the next checkpoint also has, which in a large store are most.
   */
  static final long TIGHT_COPY_NANOS = SECONDS.toNanos(60);

  /** Voters may take places beyond those that listeners can, and their chunks go first. */
  static final int MAX_PLACES = 4;

  static final int LISTENER_PLACES = 2;

  /** More than the receivers served at once, so that the one to go is never in use. */
  static final int MAX_KEPT = MAX_PLACES + 1;

  /** The most that one read may ask for, whatever the receiver's settings. */
  static final int MAX_CHUNK_BYTES = 1 << 20;

  /** The most chunks that a receiver asks for at a time. */
  static final int MAX_WINDOW_CHUNKS = 64;

  private CatchUpLimits() {}

  /** Called when a replica starts, with the size of the chunks that it will ask for. */
  static void check(int chunkBytes) {
    Limits.require(chunkBytes <= MAX_CHUNK_BYTES, "a source must accept a receiver's chunks");
    Limits.require(3 * REPEAT_NANOS < PLACE_TIMEOUT_NANOS, "a place must outlast a lost request");
    Limits.require(
        2 * REPEAT_NANOS < MIN_PATIENCE_NANOS, "a receiver must ask again before it gives up");
    Limits.require(
        PLACE_TIMEOUT_NANOS < STALL_NANOS, "a download must outwait a dead receiver's place");
    Limits.require(
        MAX_PATIENCE_NANOS < LEASE_NANOS, "a checkpoint must be kept while its receiver waits");
    Limits.require(LISTENER_PLACES < MAX_PLACES, "listeners must leave places for voters");
  }
}
