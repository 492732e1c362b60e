package quarry.meta.faults.history;

import java.time.Duration;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Who made a call, when, and how it ended.
 *
 * @param client names one session, which makes one call at a time
 * @param node the only node that could have answered, or empty if the library chose
 * @param index the log index in the reply, or 0
 */
public record Call(
    String client, String node, long startUs, long endUs, ErrorCode outcome, long index) {
  public static final String JAVA = "java";

  /** The writer whose timeout is so long that no busy machine reaches it. */
  public static final String PATIENT_WRITER = JAVA + "-patient";

  public static final Duration PATIENT_TIMEOUT = Duration.ofSeconds(60);

  /** This way in shows no versions or locations. */
  public static final String S3 = "s3";

  /** The interface that was used, with which a client's name begins. */
  public String way() {
    int dash = client.indexOf('-');
    return dash < 0 ? client : client.substring(0, dash);
  }

  /** Whether the outcome depends on the data, as opposed to a refusal or silence. */
  public boolean answered() {
    return switch (outcome) {
      case OK, NO_SUCH_KEY, NO_SUCH_BUCKET, PRECONDITION_FAILED -> true;
      default -> false;
    };
  }
}
