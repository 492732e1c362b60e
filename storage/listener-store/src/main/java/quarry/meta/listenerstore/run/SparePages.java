package quarry.meta.listenerstore.run;

import java.util.ArrayDeque;
import java.util.Deque;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.namespace.codec.ByteWriter;

/** One thread's page readers, so that a read allocates none. */
public final class SparePages {
  /** For a step that ends before any other starts. */
  public final Page scratch = new Page();

  /** For a value that is being looked up. */
  public final ByteWriter value = new ByteWriter(0);

  final PageHints hints = new PageHints();
  final ByteWriter indexEntry = new ByteWriter(0);

  /** The row that the last {@link Run#find} compared with its key. */
  long foundPlace;

  private final Deque<Page> idle = new ArrayDeque<>();

  Page take() {
    return idle.isEmpty() ? new Page() : idle.pop();
  }

  void giveBack(Page page) {
    idle.push(page);
  }
}
