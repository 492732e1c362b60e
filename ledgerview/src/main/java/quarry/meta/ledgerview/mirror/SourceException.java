package quarry.meta.ledgerview.mirror;

import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ErrorCode;

/** The cluster refused a read, or could not be reached. */
public final class SourceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  SourceException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(code + ": " + message, cause);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }
}
