package quarry.meta.client;

import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * A call failed. Unless it is an {@link OutcomeUnknownException}, the call changed nothing, and
 * never will.
 */
public sealed class QuarryException extends RuntimeException
    permits UnavailableException, OutcomeUnknownException, InterruptedCallException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final long index;
  private final Cause reason;
  private final long logResumesAfter;

  QuarryException(ErrorCode code, String message, long index) {
    this(code, message, index, Cause.NO_CAUSE);
  }

  QuarryException(ErrorCode code, String message, long index, Cause reason) {
    this(code, message, index, reason, 0);
  }

  private QuarryException(
      ErrorCode code, String message, long index, Cause reason, long logResumesAfter) {
    super(message);
    this.logResumesAfter = logResumesAfter;
    this.reason = reason;
    this.code = code;
    this.index = index;
  }

  /** Returns the exception for a reply whose code is not OK. */
  public static QuarryException of(Reply reply) {
    ErrorCode code = reply.getError();
    String message = reply.getMessage().isEmpty() ? code.name() : reply.getMessage();
    return switch (code) {
      case UNAVAILABLE -> new UnavailableException(message, reply.getCause());
      case OUTCOME_UNKNOWN -> new OutcomeUnknownException(message);
      default ->
          new QuarryException(
              code, message, reply.getIndex(), reply.getCause(), reply.getLogResumesAfter());
    };
  }

  public ErrorCode code() {
    return code;
  }

  /** The log index at which the answer held, as for PRECONDITION_FAILED; otherwise 0. */
  public long index() {
    return index;
  }

  /**
   * With CURSOR_COMPACTED, the nearest later index after which some node may still have changes. 0
   * if none told of one.
   */
  public long logResumesAfter() {
    return logResumesAfter;
  }

  /** Whether a write was refused because it names a storage class that the cluster lacks. */
  public boolean isUnknownStorageClass() {
    return reason == Cause.UNKNOWN_STORAGE_CLASS;
  }

  /** Whether a write got ACCESS_DENIED because it would take a bucket past a quota. */
  public boolean isQuotaExceeded() {
    return reason == Cause.QUOTA_EXCEEDED;
  }

  /** Whether a call got INVALID_ARGUMENT because it lacks {@link Session#withObjectModel}. */
  public boolean needsObjectModel() {
    return reason == Cause.NEEDS_OBJECT_MODEL;
  }

  /** Whether a stream got INVALID_ARGUMENT because of {@link ChangeStream#knowing}. */
  public boolean isUnknownChangeKind() {
    return reason == Cause.UNKNOWN_CHANGE_KIND;
  }

  /**
   * Whether a write got INVALID_ARGUMENT because nothing holds a counted location that it names,
   * which has been freed or was not called {@linkplain PutOp#newLocation new}.
   */
  public boolean isUnheldLocation() {
    return reason == Cause.UNHELD_LOCATION;
  }

  /**
   * Whether a write got INVALID_ARGUMENT because its birth token is too old, or of another history.
   * An earlier write with that token may have taken effect, so store the data under a new location.
   */
  public boolean isExpiredBirthToken() {
    return reason == Cause.EXPIRED_BIRTH_TOKEN;
  }

  /**
   * Whether a call got UNAVAILABLE because every seed and voter showed a certificate from an
   * authority that this client does not trust, as after a restore.
   */
  public boolean isUnknownAuthority() {
    return reason == Cause.UNKNOWN_AUTHORITY;
  }

  /**
   * Whether a call got INVALID_ARGUMENT because the seeds belong to two clusters or histories. The
   * client goes on refusing. Do not replace it unasked: a new one takes either if the other is
   * down.
   */
  public boolean hasConflictingSeeds() {
    return reason == Cause.CONFLICTING_SEEDS;
  }

  /** Whether a snapshot got UNAVAILABLE because its node allows this credential no more. */
  public boolean isOutOfSnapshots() {
    return code == ErrorCode.UNAVAILABLE
        && String.valueOf(getMessage()).contains(Replies.NO_ROOM_FOR_PIN.getMessage());
  }

  /** An event loop's stack says nothing, and is costly to record. Blocking calls add their own. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  QuarryException withCallersStack() {
    setStackTrace(new Throwable().getStackTrace());
    return this;
  }
}
