package quarry.meta.transfer;

/**
 * When a file was begun. The two times differ if the user gives an earlier one than its manifest,
 * as for an inventory that lags. The file may then show any moment between them.
 *
 * @param earliestMs proves that the file is from after an event. Is 0 if no time is known
 * @param latestMs orders files, and shows that a row may be from after an event
 */
record Begun(long earliestMs, long latestMs) {
  static Begun at(long timeMs) {
    return new Begun(timeMs, timeMs);
  }
}
