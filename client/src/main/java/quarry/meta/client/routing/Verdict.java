package quarry.meta.client.routing;

import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * What one reply means for its call. This is where a write is kept from being reported as not done
 * after an attempt that may have done it.
 */
enum Verdict {
  /** The reply is the call's outcome. */
  ANSWER,
  /** The attempt did nothing; another may succeed. */
  REFUSED,
  /** The attempt may have happened; another under the same id will tell. */
  DOUBTFUL,
  /** No attempt has happened, and the next needs a new session. */
  NEW_SESSION,
  /** The write may have happened, and no further attempt can tell. */
  UNKNOWABLE;

  static Verdict of(Call call, ErrorCode code) {
    return switch (code) {
      case UNAVAILABLE, NOT_LEADER -> REFUSED;
      case OUTCOME_UNKNOWN -> DOUBTFUL;
      // Decided in the log and remembered, so the same for every attempt.
      case OK,
          NO_SUCH_KEY,
          NO_SUCH_BUCKET,
          BUCKET_ALREADY_EXISTS,
          BUCKET_NOT_EMPTY,
          PRECONDITION_FAILED ->
          ANSWER;
      case SESSION_EXPIRED -> call.inDoubt ? UNKNOWABLE : call.stamped ? NEW_SESSION : ANSWER;
      case INTERNAL, UNRECOGNIZED -> call.isRead() ? ANSWER : UNKNOWABLE;
      // These speak only of this attempt: rights, for one, may have changed since an earlier one.
      default -> call.inDoubt ? UNKNOWABLE : ANSWER;
    };
  }

  /** The reply for a call that ends without an answer. */
  static Reply giveUp(Call call, String why) {
    if (!call.isRead() && (call.inDoubt || call.liveAttempts > 0)) {
      return Replies.error(
          ErrorCode.OUTCOME_UNKNOWN, "The change may or may not have been made. " + why);
    }
    return Replies.unavailable(why);
  }
}
