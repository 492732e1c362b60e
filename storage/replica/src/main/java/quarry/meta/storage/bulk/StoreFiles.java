package quarry.meta.storage.bulk;

import java.io.IOException;
import java.util.List;
import quarry.meta.namespace.store.Row;

/**
 * The files of a new store, written as numbered ranges on many threads. Any method may throw {@link
 * StoreException}.
 */
public interface StoreFiles {
  /** Takes ascending rows, at least one, on one thread. */
  interface Range extends AutoCloseable {
    void add(Row row);

    void finish();

    @Override
    void close();
  }

  Range open(int number);

  /** Makes a durable, closed store of the finished ranges, which are given in key order. */
  void assemble(List<Integer> ranges) throws IOException;
}
