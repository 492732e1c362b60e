package quarry.meta.namespace.write;

import quarry.meta.namespace.codec.Outcome;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * Refuses a write, with a message of its own. If a {@link WriteOp} throws it, it is the write's
 * outcome and binds every retry, unless its code is UNAVAILABLE. Otherwise it ends one attempt.
 */
public final class WriteRefusal extends Exception {
  private static final long serialVersionUID = 1;

  /** Marks an outcome's number as a cause and the hash of a message. No batch is this long. */
  private static final long LOGGED = 1L << 48;

  private final Reply reply;

  public WriteRefusal(ErrorCode error, String message) {
    this(error, Cause.NO_CAUSE, message);
  }

  public WriteRefusal(ErrorCode error, Cause cause, String message) {
    this(Replies.error(error, message).toBuilder().setCause(cause).build());
  }

  WriteRefusal(Reply reply) {
    super(reply.getMessage(), null, false, false);
    this.reply = reply;
  }

  Reply reply() {
    return reply;
  }

  boolean isTemporary() {
    return reply.getError() == ErrorCode.UNAVAILABLE;
  }

  /** An outcome has no room for words, so it keeps only enough to recognize them. */
  Outcome toOutcome() {
    long cause = (long) reply.getCauseValue() << Integer.SIZE;
    return new Outcome(
        reply.getError(),
        LOGGED | cause | Integer.toUnsignedLong(reply.getMessage().hashCode()),
        0);
  }

  /** Whether {@link #toOutcome} made it. */
  static boolean made(Outcome outcome) {
    return outcome.error() != ErrorCode.OK && outcome.number() >= LOGGED;
  }

  /** Returns all of the reply but its first message. */
  static Reply.Builder replyTo(Outcome outcome) {
    return Reply.newBuilder()
        .setError(outcome.error())
        .setCauseValue((int) ((outcome.number() - LOGGED) >>> Integer.SIZE))
        .setDecided(true)
        .setMessage(
            "an earlier attempt at this write was refused because of data that has changed since;"
                + " send it as a new write");
  }
}
