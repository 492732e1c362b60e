package quarry.meta.cli;

import quarry.meta.protocol.wire.ErrorCode;

/** What a script can tell from a command's exit code. */
final class ExitCode {
  static final int OK = 0;
  static final int FAILED = 1;
  static final int BAD_INPUT = 2;
  static final int NOT_FOUND = 3;

  /** A condition did not hold, or a bucket exists, is not empty or is at its quota. */
  static final int CONFLICT = 4;

  /** Nothing happened, and the command may be run again. */
  static final int UNAVAILABLE = 5;

  static final int OUTCOME_UNKNOWN = 6;
  static final int DENIED = 7;

  /** It failed, for whatever cause, after it had changed something. */
  static final int PARTLY_DONE = 8;

  private ExitCode() {}

  static int of(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, INVALID_BUCKET_NAME, KEY_TOO_LONG -> BAD_INPUT;
      case NO_SUCH_KEY, NO_SUCH_BUCKET, NO_SUCH_UPLOAD -> NOT_FOUND;
      case PRECONDITION_FAILED, BUCKET_ALREADY_EXISTS, BUCKET_NOT_EMPTY, INVALID_PART -> CONFLICT;
      case UNAVAILABLE, PIN_LOST -> UNAVAILABLE;
      case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
      case ACCESS_DENIED -> DENIED;
      default -> FAILED;
    };
  }
}
