package quarry.meta.storage.convert;

import quarry.meta.namespace.store.StoreCursor;

/** Rows that are read once, and given up behind the readers. Thread-safe. */
public interface RowSource {
  /** Rows that are dropped keep their room while a cursor that was opened before is open. */
  StoreCursor cursor(byte[] from, byte[] to);

  /** Frees what it can of the rows from one key through another. They are never read again. */
  void drop(byte[] from, byte[] through);
}
