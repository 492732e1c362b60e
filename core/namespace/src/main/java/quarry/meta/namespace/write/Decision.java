package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.state.LoggedOutcome;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * What a write would do now. Nothing of it is logged until its transaction is committed.
 *
 * @param message the words of the {@link WriteRefusal} that made the outcome, if one did
 */
record Decision(BufferedTransaction txn, Outcome outcome, @Nullable String message) {
  boolean succeeds() {
    return outcome.error() == ErrorCode.OK;
  }

  /** Replies with a logged answer, and with what this decision adds to it if the two agree. */
  Draft.Result reply(PendingWrite attempt, LoggedOutcome answer) {
    Draft.Result result = WriteReplies.of(attempt.op, answer);
    if (succeeds() && answer.outcome().error() == ErrorCode.OK) {
      ByteString more = attempt.op.unloggedResult(txn);
      return more.isEmpty() ? result : index -> withMore(result.at(index), more);
    }
    String words = message;
    return words != null && outcome.equals(answer.outcome())
        ? index -> result.at(index).setMessage(words)
        : result;
  }

  private static Reply.Builder withMore(Reply.Builder reply, ByteString fields) {
    return reply.setBody(reply.getBody().concat(fields));
  }
}
