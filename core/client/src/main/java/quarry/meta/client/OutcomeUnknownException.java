package quarry.meta.client;

import quarry.meta.protocol.wire.ErrorCode;

/**
 * A write may have happened, or may still happen, at most once. Making the call again is a separate
 * write.
 */
public final class OutcomeUnknownException extends QuarryException {
  private static final long serialVersionUID = 1;

  OutcomeUnknownException(String message) {
    super(ErrorCode.OUTCOME_UNKNOWN, message, 0);
  }
}
