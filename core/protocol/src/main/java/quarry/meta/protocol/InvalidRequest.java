package quarry.meta.protocol;

import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** Carries the first broken rule out of the checks. Has no stack, so bad input is cheap. */
final class InvalidRequest extends Exception {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final String reason;

  InvalidRequest(String reason) {
    this(ErrorCode.INVALID_ARGUMENT, reason);
  }

  InvalidRequest(ErrorCode code, String reason) {
    super(reason, null, false, false);
    this.code = code;
    this.reason = reason;
  }

  InvalidRequest within(String place) {
    return new InvalidRequest(code, place + ": " + reason);
  }

  Reply reply() {
    return Replies.error(code, reason);
  }
}
