package quarry.meta.simulation.disk;

import java.util.function.LongConsumer;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.simulation.world.WorkQueue;

/** Stands in for RocksDB: a flush takes time, and only what was flushed lasts. */
final class SimRocks implements SimEngine {
  private final Drive drive;
  private final WorkQueue flusher;
  private final MemoryStore store;
  private boolean stopped;

  SimRocks(Drive drive) {
    this.drive = drive;
    this.flusher = drive.queue(3);
    this.store = drive.disk().image().state.copy();
  }

  @Override
  public OrderedStore store() {
    return store;
  }

  @Override
  public void afterApply(LongConsumer flushed) {
    if (drive.world().dice().chance(0.1)) {
      requestFlush(flushed);
    }
  }

  @Override
  public void requestFlush(LongConsumer flushed) {
    MemoryStore flushing = store.copy();
    flusher.submit(
        () -> {
          if (!stopped) {
            drive.disk().image().state = flushing;
            flushed.accept(SimState.stateMetadataOf(flushing).getPosition().getIndex());
          }
        });
  }

  @Override
  public MemoryStore checkpoint() {
    return store.copy();
  }

  @Override
  public void stop() {
    stopped = true;
  }
}
