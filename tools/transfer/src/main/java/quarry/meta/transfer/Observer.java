package quarry.meta.transfer;

/** Hears how a transfer is going. An import calls it from two threads. */
public interface Observer {
  /** Reports the share that is done, from 0 to 1, and the rows so far. */
  void onProgress(double fraction, long rows);

  /**
   * Reports a row that is left out, as {@code file:line: cause}, or something else that the user
   * should know.
   */
  void onNotice(String message);
}
