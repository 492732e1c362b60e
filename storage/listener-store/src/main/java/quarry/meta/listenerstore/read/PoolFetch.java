package quarry.meta.listenerstore.read;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Extent;
import quarry.meta.listenerstore.run.PageLoader;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.SparePages;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;

/** One read that never waits. It notes the pages that the pool lacks, and then has them read. */
final class PoolFetch implements Fetch, RunPages {
  /**
   * A read pins nothing in the pool, so it could lose one page while it waits for the next, for
   * ever. After this many waits it keeps its own copy of the pages that it has asked for, once it
   * is among the few that its {@link PoolFetcher} lets do so.
   */
  private static final int WAITS_BEFORE_KEEPING = 8;

  /** Far more than one step of a read needs: a search behind deletes takes about 200. */
  private static final int MAX_KEPT_PAGES = 512;

  /** How many of its last extents a read looks through to see whether it is walking a run. */
  private static final int REMEMBERED_EXTENTS = 6;

  private final PoolFetcher fetcher;
  private final PagePool pool;
  final LayerView view;

  /** What it has asked for lately, of which the last {@link #lacking} are yet to be loaded. */
  private List<Extent> extents = List.of();

  private int lacking;
  private int waits;
  private @Nullable Map<Long, byte[]> kept;

  private @Nullable LayerCursor lastCursor;
  private int loading;
  private @Nullable StoreException failure;
  private @Nullable Consumer<@Nullable StoreException> done;

  PoolFetch(PoolFetcher fetcher, LayerView view) {
    this.fetcher = fetcher;
    this.pool = fetcher.pool;
    this.view = view;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return view.get(key, this);
  }

  @Override
  public StoreCursor cursor(byte[] from, byte[] to) {
    lastCursor = view.cursor(from, to, this).after(lastCursor);
    return lastCursor;
  }

  @Override
  public boolean isIncomplete() {
    return lacking > 0;
  }

  @Override
  public int lacking() {
    return lacking;
  }

  @Override
  public void load(Consumer<@Nullable StoreException> then) {
    done = then;
    loading = lacking;
    if (++waits >= WAITS_BEFORE_KEEPING && kept == null && fetcher.beginKeeping()) {
      kept = new HashMap<>();
    } else if (kept != null && kept.size() > MAX_KEPT_PAGES) {
      kept.clear();
    }
    for (; lacking > 0; lacking--) {
      Extent extent = extents.get(extents.size() - lacking);
      fetcher.loader.load(extent.run(), extent.first(), extent.count(), this::keep, this::end);
    }
    while (extents.size() > REMEMBERED_EXTENTS) {
      extents.removeFirst();
    }
  }

  @Override
  public boolean open(Run run, int number, Page into) {
    return pool.open(run.table(), number, into) || readKept(run, number, 1, into);
  }

  @Override
  public boolean read(Run run, int number, int count, Page into) {
    return pool.read(run.table(), number, into, true) || readKept(run, number, count, into);
  }

  @Override
  public boolean holds(Run run, int number) {
    return pool.holds(run.table(), number);
  }

  @Override
  public long poolBytes() {
    return pool.capacityBytes();
  }

  @Override
  public SparePages spare() {
    return fetcher.spare;
  }

  private boolean readKept(Run run, int number, int count, Page into) {
    byte[] page = kept == null ? null : kept.get(run.table().tag(number));
    if (page == null) {
      want(run, number, count);
      return false;
    }
    System.arraycopy(page, 0, into.bytes, 0, page.length);
    into.setWhole();
    return true;
  }

  /**
   * A read that goes on where an earlier extent ended is walking, so it asks for more each time.
   */
  private void want(Run run, int number, int needed) {
    int wanted = needed;
    for (Extent earlier : extents) {
      if (earlier.run().equals(run) && earlier.first() + earlier.count() == number) {
        wanted = Math.max(wanted, waits == 1 ? 1 : 4 * earlier.count());
      }
    }
    int most = Math.min(Math.min(wanted, PageLoader.MAX_PAGES), run.summary().indexAt() - number);
    int count = 1;
    while (count < most && !pool.holds(run.table(), number + count)) {
      count++;
    }
    if (extents.isEmpty()) {
      extents = new ArrayList<>(2);
    }
    extents.add(new Extent(run, number, count));
    lacking++;
  }

  private void keep(Run run, int number, Page page) {
    fetcher.loader.keep(run, number, page);
    if (kept != null) {
      kept.put(run.table().tag(number), Arrays.copyOf(page.bytes, PageFormat.SIZE));
    }
  }

  private void end(@Nullable StoreException failed) {
    failure = failed == null ? failure : failed;
    if (--loading == 0) {
      requireNonNull(done).accept(failure);
      // A read that asks for nothing more has ended, or has got on and makes way for others.
      if (loading == 0 && kept != null) {
        kept = null;
        fetcher.endKeeping();
      }
    }
  }
}
