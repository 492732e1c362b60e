package quarry.meta.listenerstore.run;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.ReadQueue;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.namespace.codec.MalformedException;
import quarry.meta.namespace.store.StoreException;

/** Reads and checks the pages that one event loop's reads wait for. Called on that loop. */
public final class PageLoader {
  /** The most that one read of the disk brings. */
  public static final int MAX_PAGES = ReadQueue.MAX_BYTES / PageFormat.SIZE;

  /** Takes each page that has passed its check. The page is valid only during the call. */
  public interface Sink {
    void accept(Run run, int number, Page page);
  }

  final PagePool pool;
  private final ReadQueue queue;
  private final Page page = new Page();

  public PageLoader(PagePool pool, ReadQueue queue) {
    this.pool = pool;
    this.queue = queue;
  }

  /** Puts a page into the pool, as a {@link Sink} usually does. */
  public void keep(Run run, int number, Page checked) {
    pool.put(run.table(), number, checked.bytes, 0, PagePool.Rank.FETCHED);
  }

  /** Queues one read of consecutive pages. Later it calls back once, with null or the failure. */
  public void load(
      Run run, int first, int count, Sink sink, Consumer<@Nullable StoreException> done) {
    pool.pagesRead().add(count);
    pool.pagesFetched().add(count);
    queue.add(
        run.file(),
        (long) first * PageFormat.SIZE,
        count * PageFormat.SIZE,
        new ReadQueue.Done() {
          @Override
          public void read(MemorySegment bytes) {
            done.accept(pass(run, first, count, bytes, sink));
          }

          @Override
          public void failed(IOException cause) {
            done.accept(StoreFailures.of("read " + run.summary().name(), cause));
          }
        });
  }

  private @Nullable StoreException pass(
      Run run, int first, int count, MemorySegment bytes, Sink sink) {
    try {
      for (int i = 0; i < count; i++) {
        long at = (long) i * PageFormat.SIZE;
        MemorySegment.copy(bytes, JAVA_BYTE, at, page.bytes, 0, PageFormat.SIZE);
        run.check(first + i, page.bytes, 0);
        sink.accept(run, first + i, page);
      }
      return null;
    } catch (StoreException e) {
      return e;
    } catch (IndexOutOfBoundsException | IllegalArgumentException | MalformedException e) {
      return StoreFailures.malformed(e);
    }
  }
}
