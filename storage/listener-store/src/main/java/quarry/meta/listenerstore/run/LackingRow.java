package quarry.meta.listenerstore.run;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.RowCache;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.PageWait;
import quarry.meta.namespace.store.StoreException;

/**
 * A lookup that no newer layer could answer, and that has found the one page of the base that could
 * hold its key. It takes the row from that page as it arrives, so nothing is searched twice.
 */
final class LackingRow implements PageWait, PageLoader.Sink {
  /** What one thread's lookups share. */
  record Context(PageLoader loader, RowCache rows, ByteWriter scratch) {}

  private final Context context;
  private final Run run;
  private final int number;
  private final byte[] key;
  private final long hash;
  private final boolean prefersRow;
  private byte @Nullable [] value;

  /** With {@code prefersRow}, the pool gets the page only if that was read not long ago. */
  LackingRow(Context context, Run run, int number, byte[] key, long hash, boolean prefersRow) {
    this.context = context;
    this.run = run;
    this.number = number;
    this.key = key;
    this.hash = hash;
    this.prefersRow = prefersRow;
  }

  @Override
  public void load(Consumer<@Nullable StoreException> done) {
    context.loader.load(run, number, 1, this, done);
  }

  @Override
  public byte @Nullable [] value() {
    return value;
  }

  @Override
  public void accept(Run same, int sameNumber, Page page) {
    ByteWriter out = context.scratch.clear();
    // No budget pays for a longer value while the rest of its batch waits.
    if (Run.readInline(page, key, out) && out.size() <= RowCache.MAX_VALUE_BYTES) {
      value = out.toArray();
      if (prefersRow && context.loader.pool.isPassing(run.table(), number)) {
        context.rows.put(run.table(), hash, key, value);
        return;
      }
    }
    context.loader.keep(run, number, page);
  }
}
