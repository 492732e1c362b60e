package quarry.meta.cli;

import java.util.Map;
import picocli.CommandLine.Model.UsageMessageSpec;
import quarry.meta.protocol.wire.ErrorCode;

/** What a script can tell from a command's exit code. */
final class ExitCode {
  static final int OK = 0;
  static final int FAILED = 1;
  static final int BAD_INPUT = 2;
  static final int NOT_FOUND = 3;
  static final int CONFLICT = 4;
  static final int UNAVAILABLE = 5;
  static final int OUTCOME_UNKNOWN = 6;
  static final int DENIED = 7;
  static final int PARTLY_DONE = 8;

  private ExitCode() {}

  /** For the help and the manual. */
  static Map<String, String> meanings() {
    return UsageMessageSpec.keyValuesMap(
        OK + ":The command succeeded.",
        FAILED + ":It failed for another reason. If only its output failed, its work may be done.",
        BAD_INPUT + ":An option, an argument or an input row is invalid.",
        NOT_FOUND + ":The key, bucket or upload does not exist.",
        CONFLICT
            + ":A condition or a check failed, a part is invalid, or the bucket already exists,"
            + " is not empty or is at its quota.",
        UNAVAILABLE + ":The cluster is unavailable. Nothing happened, so you can run it again.",
        OUTCOME_UNKNOWN + ":The change may or may not have been made.",
        DENIED + ":Access was denied.",
        PARTLY_DONE + ":It failed after it had changed something. Standard error says what.");
  }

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
