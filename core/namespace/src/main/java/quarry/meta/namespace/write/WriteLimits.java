package quarry.meta.namespace.write;

import java.time.Duration;
import quarry.meta.protocol.Limits;

/**
 * Bounds on what the leader holds.
 *
 * @param heldKeys keys in writes that were admitted and are not yet applied; more are refused
 * @param heldBytes likewise, by {@link PendingWrite#cost}
 * @param entryBytes an entry is proposed at once when it has grown to this size
 * @param entriesInFlight smaller entries keep growing while this many await their commit
 * @param sessions beyond this many, the longest idle expires
 * @param sessionAnswers unsettled writes in one session; more are refused
 * @param totalAnswers beyond this many in all sessions together, the longest idle expires
 * @param sessionIdle a session may expire when it has not written for this long
 * @param unloggedChanges a bucket's totals are logged before they are more than this many changes,
 *     of any bucket, behind
 */
public record WriteLimits(
    int heldKeys,
    long heldBytes,
    int entryBytes,
    int entriesInFlight,
    int sessions,
    int sessionAnswers,
    int totalAnswers,
    Duration sessionIdle,
    int unloggedChanges) {

  /** Holds a third of a second of peak load, and keeps the session table under about 40 MiB. */
  public static final WriteLimits DEFAULT =
      new WriteLimits(
          131_072,
          64 << 20,
          256 << 10,
          4,
          65_536,
          Limits.UNSETTLED_WRITES,
          524_288,
          Duration.ofMinutes(10),
          524_288);

  /** Deciding and logging a write takes about this many times its bytes. */
  static final int MEMORY_PER_BYTE = 5;

  /** A key with an ordinary record costs less. */
  private static final int BYTES_PER_KEY = 512;

  public WriteLimits {
    Limits.require(sessionAnswers <= totalAnswers, "one session's outcomes must fit among all");
  }

  /** The same within a heap. */
  public WriteLimits within(long heapBytes) {
    return new WriteLimits(
        heldKeys,
        Math.min(heldBytes, heapBytes / 32),
        entryBytes,
        entriesInFlight,
        sessions,
        sessionAnswers,
        totalAnswers,
        sessionIdle,
        unloggedChanges);
  }

  /** Of the ordinary writes that wait for the pipeline, and again of the bulk ones. */
  public long waitingWork() {
    return Math.min(heldKeys, heldBytes / 2 / BYTES_PER_KEY);
  }

  /** See {@link PendingWrite#work}. */
  static long work(long keys, long bytes) {
    return Math.max(keys, bytes / BYTES_PER_KEY);
  }

  /** Of each of the two filters that {@link WithheldBlobs} may have. */
  long locationFilterBytes() {
    return heldBytes / 4;
  }

  /** How many withheld locations one pass looks for. Each takes about 200 bytes. */
  int withheldPerPass() {
    return Math.toIntExact(Math.max(1, heldBytes / 1024));
  }

  /** Of the records that held writes have read. Each is copied twice more, into the entry. */
  long oldRecordBytes() {
    return heldBytes / 2;
  }
}
