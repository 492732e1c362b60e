package quarry.meta.ledgerview.mirror;

/** What a {@link ViewMirror} has to tell its host. Called on the mirror's thread. */
public interface MirrorEvents {
  /** The store was read, which happens about once a second. */
  default void loaded(ViewState state) {}

  /**
   * A transaction was committed.
   *
   * @param changes how many changes from the log it covered
   * @param oldestEntryMs when the first of them was written, if there were any
   */
  default void committed(Generation before, Generation after, int changes, long oldestEntryMs) {}

  default void buildStarted(String reason) {}

  /** The stored definition is not this mirror's, and stays. */
  default void leftAlone(String reason) {}

  /** The view was not where this mirror left it. It will go on from where the view is now. */
  default void fenced() {}

  /** The source, the database or the view failed. The mirror will try again. */
  default void failed(RuntimeException problem) {}
}
