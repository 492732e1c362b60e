package quarry.meta.listenerstore.run;

import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PagePool;

/** Gives a batch the pages that are in the pool, and notes those that are not. */
final class ResidentPages implements RunPages {
  private final PagePool pool;
  private final SparePages spare;
  private final PageLoader loader;
  private int lacking;
  private @Nullable LackingPages wanted;
  private boolean isLost;

  ResidentPages(PageLoader loader, SparePages spare) {
    this.spare = spare;
    this.loader = loader;
    this.pool = loader.pool;
  }

  /** Forgets what was lacking, and returns it if loading it would let the read go on. */
  @Nullable LackingPages takeLacking() {
    if (lacking == 0) {
      return null;
    }
    LackingPages taken = isLost ? null : wanted;
    lacking = 0;
    wanted = null;
    isLost = false;
    return taken;
  }

  /** Notes that the read cannot end in a batch, as when it lost a page that it was reading. */
  void lose() {
    lacking++;
    isLost = true;
  }

  @Override
  public boolean open(Run run, int number, Page into) {
    return pool.open(run.table(), number, into) || lack(run, number, 1);
  }

  @Override
  public boolean read(Run run, int number, int count, Page into) {
    return pool.read(run.table(), number, into, true) || lack(run, number, count);
  }

  @Override
  public boolean holds(Run run, int number) {
    return pool.holds(run.table(), number);
  }

  @Override
  public int lacking() {
    return lacking;
  }

  @Override
  public long poolBytes() {
    return pool.capacityBytes();
  }

  @Override
  public SparePages spare() {
    return spare;
  }

  private boolean lack(Run run, int number, int count) {
    if (wanted == null) {
      wanted = new LackingPages(loader);
    }
    wanted.extents.add(new Extent(run, number, count));
    lacking++;
    return false;
  }
}
