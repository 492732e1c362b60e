package quarry.meta.namespace.write;

import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.state.LoggedOutcome;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.WriteResult;

/** Builds the replies to writes. A retry gets exactly the reply that the first attempt got. */
public final class WriteReplies {
  public static final Reply NOT_LEADER =
      Replies.error(ErrorCode.NOT_LEADER, "this node is not the leader");
  static final Reply OUTCOME_UNKNOWN =
      Replies.error(ErrorCode.OUTCOME_UNKNOWN, "the leader changed before the write was committed");
  public static final Reply OVERLOADED =
      Replies.overloaded("the leader has too many writes in progress; retry shortly");
  static final Reply UNREADABLE =
      Replies.unavailable(
          "the leader could not read the records in time, or has no room for them now; retry"
              + " shortly");

  static final Outcome TOO_HEAVY = Outcome.refused(ErrorCode.INVALID_ARGUMENT);

  /**
   * No other refusal with this code is logged. An older client would not know a code of its own.
   */
  static final Outcome OVER_QUOTA = Outcome.refused(ErrorCode.ACCESS_DENIED);

  /** Room for two tags and their numbers. */
  private static final int RESULT_BYTES = 22;

  private WriteReplies() {}

  static Draft.Result of(WriteOp op, LoggedOutcome answer) {
    return index -> {
      answer.committedAt(index);
      return op.reply(answer.outcome()).setIndex(answer.index());
    };
  }

  /** For a reply that no session remembers. */
  static Draft.Result of(Reply reply) {
    return index -> reply.toBuilder().setIndex(index);
  }

  /** Returns the usual reply: a version and a time, or an error with its usual message. */
  public static Reply.Builder to(Outcome outcome) {
    if (WriteRefusal.made(outcome)) {
      return WriteRefusal.replyTo(outcome);
    }
    Reply.Builder reply = Reply.newBuilder();
    if (outcome.error() != ErrorCode.OK) {
      String where = outcome.number() == 0 ? "" : "ops[" + (outcome.number() - 1) + "]: ";
      reply.setCause(outcome.equals(OVER_QUOTA) ? Cause.QUOTA_EXCEEDED : Cause.NO_CAUSE);
      reply.setDecided(outcome.equals(TOO_HEAVY));
      return reply.setError(outcome.error()).setMessage(where + explain(outcome.error()));
    }
    return reply.setBody(
        new ByteWriter(RESULT_BYTES)
            .varintField(WriteResult.VERSION_FIELD_NUMBER, outcome.number())
            .varintField(WriteResult.MODIFIED_MS_FIELD_NUMBER, outcome.modifiedMs())
            .finish());
  }

  private static String explain(ErrorCode error) {
    return switch (error) {
      case NO_SUCH_KEY -> "the key does not exist";
      case NO_SUCH_BUCKET -> "the bucket does not exist";
      case BUCKET_ALREADY_EXISTS -> "the bucket already exists";
      case BUCKET_NOT_EMPTY -> "the bucket still holds objects, old versions or open uploads";
      case NO_SUCH_UPLOAD -> "the key has no open upload with this id";
      case INVALID_PART -> "the upload lacks one of these parts, or has it with another etag";
      case PRECONDITION_FAILED -> "the condition does not hold";
      case ACCESS_DENIED ->
          "the write would take a bucket past its quota, or past the delete markers that it allows";
      case INVALID_ARGUMENT ->
          "the batch's keys and its old and new records come to more than %d MiB; split it up"
              .formatted(Limits.WRITE_WEIGHT >> 20);
      case SESSION_EXPIRED -> "the session has expired; open a new one";
      case OUTCOME_UNKNOWN -> "the caller had settled this write, so its outcome is forgotten";
      case UNAVAILABLE -> "the session has too many unsettled writes; retry shortly";
      default -> error.name();
    };
  }
}
