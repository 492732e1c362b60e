package quarry.meta.simulation.disk;

import java.util.function.LongConsumer;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.OrderedStore;

/**
 * A simulated node's open store. Voters have a stand-in for RocksDB, and listeners the real one.
 */
interface SimEngine {
  OrderedStore store();

  /** Called after each apply. {@code flushed} is told each index that has become durable. */
  void afterApply(LongConsumer flushed);

  void requestFlush(LongConsumer flushed);

  /** Returns the rows as they are now. */
  MemoryStore checkpoint();

  /** Ends its background work, before its store is closed. */
  void stop();
}
