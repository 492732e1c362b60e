package quarry.meta.namespace.store;

/** One event loop's way to read a store without waiting for the disk. Called on that loop. */
public interface Fetcher {
  /** Starts one read of a view, which must stay open until the read has ended. */
  Fetch start(StoreView view);

  /** Answers batches from memory alone. What it defers waits, or is read through {@link #start}. */
  BatchReader batches();

  /**
   * Sends every {@link Fetch#load} and {@link PageWait#load} since the last call to the disk,
   * together.
   */
  void submit();
}
