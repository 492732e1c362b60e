package quarry.meta.cli;

import quarry.meta.client.QuarryException;

/**
 * A new mirror or archiver has conflicting seeds. If it were restarted until one side was down, it
 * would keep to the other for good.
 */
final class UnknownHistoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnknownHistoryException(QuarryException refusal) {
    super(refusal.getMessage(), refusal);
  }
}
