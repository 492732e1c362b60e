package quarry.meta.ledgerview.view;

/**
 * A table derived from the live objects. The mirror calls {@link #map} for an object when it
 * appears, to add its rows, and again when it is replaced or deleted, to take them away.
 *
 * <p>So {@code map} must be a pure function: the same object always gives the same rows, whatever
 * the time, the order of calls or the thread.
 */
public interface View {
  /** The table's name and columns. They are fixed once it exists in a database. */
  Table table();

  /**
   * Names whatever {@link #map} depends on besides its code, such as settings or a file of data.
   * When this or the code changes, the view is rebuilt.
   */
  default String definition() {
    return "";
  }

  /**
   * Whether {@link #map} looks only at an object's bucket, key, size and storage class. If so, a
   * build fetches only those, which is several times faster, and the other fields are always blank.
   */
  default boolean needsOnlyUsage() {
    return false;
  }

  /** Emits the object's rows, if it has any. */
  void map(StoredObject object, Rows rows);

  /** Receives an object's rows. */
  @FunctionalInterface
  interface Rows {
    /**
     * Takes a String or a Long for each column that the view declared, in order: see {@link
     * Table#totals} and {@link Table#perObject}.
     */
    void emit(Object... columns);
  }
}
