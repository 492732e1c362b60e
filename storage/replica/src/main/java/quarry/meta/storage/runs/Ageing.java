package quarry.meta.storage.runs;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Iterator;
import java.util.List;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.DiskStore;

/** Fills the levels above a new store's base. The store's own merges decide where each row goes. */
public final class Ageing {
  private static final long POOL_BYTES = 64 << 20;

  private Ageing() {}

  /** Writes the {@link BulkSource#rewrites} to a closed store, and merges until none is due. */
  public static void apply(BulkSource source, Path folder, RunOptions options) throws IOException {
    Iterator<List<Row>> batches = source.rewrites().iterator();
    if (!batches.hasNext()) {
      return;
    }
    try (PagePool pool = new PagePool(POOL_BYTES);
        RunStore store =
            RunStore.open(
                new DiskFolder(folder), pool, options.limits(), new SecureRandom()::nextLong)) {
      store.followFormatLevel(() -> FormatLevel.NEWEST);
      while (batches.hasNext()) {
        store.write(batches.next());
        settle(store);
      }
      store.flush();
      settle(store);
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
  }

  private static void settle(RunStore store) {
    while (store.maintain()) {
      // Each call takes one step.
    }
  }
}
