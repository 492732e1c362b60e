package quarry.meta.listenerstore.read;

import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.SparePages;

/**
 * Gets pages for one thread that may wait: a scan, an audit or a merge. It leaves the pool's rows
 * as they are. It checks pages from the pool too, so that neither a merge nor an audit passes over
 * memory that has gone bad.
 */
public final class WaitingPages implements RunPages {
  private final PagePool pool;
  private final ReadAhead ahead;
  private final SparePages spare = new SparePages();

  public WaitingPages(PagePool pool, ReadAhead ahead) {
    this.pool = pool;
    this.ahead = ahead;
  }

  @Override
  public boolean open(Run run, int number, Page into) {
    return read(run, number, 1, into);
  }

  @Override
  public boolean read(Run run, int number, int count, Page into) {
    boolean isRows = number < run.summary().indexAt();
    if (pool.read(run.table(), number, into, !isRows)) {
      run.check(number, into.bytes, 0);
    } else if (isRows) {
      ahead.read(run, number, count, into.bytes);
      run.check(number, into.bytes, 0);
    } else {
      pool.pagesRead().increment();
      run.readPages(number, 1, into.bytes);
      run.check(number, into.bytes, 0);
      pool.put(run.table(), number, into.bytes, 0, PagePool.Rank.FETCHED);
    }
    return true;
  }

  @Override
  public int lacking() {
    return 0;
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
    return spare;
  }
}
