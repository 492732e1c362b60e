package quarry.meta.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a view of a session asks of each of its calls.
 *
 * @param maxStalenessMs negative for linearizable reads
 * @param node if not null, the only node that reads go to
 * @param requireComplete whether reads of objects need their bucket to be marked complete
 * @param isImport see {@link QuarryClient#forImport}
 */
record CallOptions(
    long timeoutNanos,
    int maxStalenessMs,
    @Nullable String node,
    boolean retry,
    boolean requireComplete,
    Known known,
    boolean isImport) {
  /** What the caller says that it knows of: shared blobs, and old versions. */
  enum Known {
    NEITHER,
    BLOBS,
    BOTH
  }

  CallOptions(Duration timeout) {
    this(positiveNanos(timeout), -1, null, true, false, Known.NEITHER, false);
  }

  /** See {@link Session#withObjectModel}. */
  boolean objectModel() {
    return known != Known.NEITHER;
  }

  CallOptions withTimeout(Duration timeout) {
    return new CallOptions(
        positiveNanos(timeout), maxStalenessMs, node, retry, requireComplete, known, isImport);
  }

  /** For a call that asks the node to wait. The sum may be more than a caller can set. */
  CallOptions withLongerTimeout(Duration wait) {
    return new CallOptions(
        timeoutNanos + wait.toNanos(),
        maxStalenessMs,
        node,
        retry,
        requireComplete,
        known,
        isImport);
  }

  CallOptions withMaxStalenessMs(int millis) {
    return new CallOptions(timeoutNanos, millis, node, retry, requireComplete, known, isImport);
  }

  CallOptions at(String address) {
    return new CallOptions(
        timeoutNanos, maxStalenessMs, address, retry, requireComplete, known, isImport);
  }

  CallOptions withoutRetries() {
    return new CallOptions(
        timeoutNanos, maxStalenessMs, node, false, requireComplete, known, isImport);
  }

  CallOptions requiringCompleteBuckets(boolean required) {
    return new CallOptions(timeoutNanos, maxStalenessMs, node, retry, required, known, isImport);
  }

  CallOptions knowing(Known what) {
    return new CallOptions(
        timeoutNanos, maxStalenessMs, node, retry, requireComplete, what, isImport);
  }

  CallOptions forImport() {
    return new CallOptions(timeoutNanos, maxStalenessMs, node, retry, requireComplete, known, true);
  }

  static long positiveNanos(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 365) {
      throw new IllegalArgumentException("A timeout must be above zero, up to a year: " + timeout);
    }
    return timeout.toNanos();
  }
}
