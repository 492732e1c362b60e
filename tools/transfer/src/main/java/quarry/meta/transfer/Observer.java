package quarry.meta.transfer;

import quarry.meta.backup.LiveCopies;

/** Hears how a transfer is going. Several threads may call it. */
public interface Observer extends LiveCopies.Observer {
  /**
   * Reports a row that is left out, as {@code file:line: cause}, or something else that the user
   * should know.
   */
  @Override
  void onNotice(String message);
}
