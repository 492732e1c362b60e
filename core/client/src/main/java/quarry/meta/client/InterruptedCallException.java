package quarry.meta.client;

import quarry.meta.protocol.wire.ErrorCode;

/**
 * A blocking call ended because its thread was interrupted, and the thread still is. The call has
 * changed nothing, and never will. An interrupted write that may have happened throws {@link
 * OutcomeUnknownException} instead.
 */
public final class InterruptedCallException extends QuarryException {
  private static final long serialVersionUID = 1;

  InterruptedCallException() {
    super(ErrorCode.UNAVAILABLE, "The thread was interrupted; nothing was changed", 0);
  }
}
