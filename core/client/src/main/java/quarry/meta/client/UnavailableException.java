package quarry.meta.client;

import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;

/** A read was not answered, or a write certainly did not happen. The call may be made again. */
public final class UnavailableException extends QuarryException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message) {
    this(message, Cause.NO_CAUSE);
  }

  UnavailableException(String message, Cause reason) {
    super(ErrorCode.UNAVAILABLE, message, 0, reason);
  }
}
