package quarry.meta.listenerstore.run;

import java.util.ArrayDeque;
import java.util.Deque;
import quarry.meta.listenerstore.page.Page;

/** One thread's page readers, so that a read allocates none. */
public final class SparePages {
  /** For a step that ends before any other starts. */
  public final Page scratch = new Page();

  private final Deque<Page> idle = new ArrayDeque<>();

  Page take() {
    return idle.isEmpty() ? new Page() : idle.pop();
  }

  void giveBack(Page page) {
    idle.push(page);
  }
}
