package quarry.meta.listenerstore.run;

import quarry.meta.listenerstore.page.Page;

/** Where one read gets its pages, on one thread. One that never waits may leave it incomplete. */
public interface Pages {
  /**
   * Opens a page for a lookup, which may then throw {@link Page.EvictedException}. Returns false if
   * the read is left incomplete.
   */
  boolean open(Run run, int number, Page into);

  /**
   * Copies a whole page. Returns false if the read is left incomplete.
   *
   * @param count how many pages from this one on are sure to be needed
   */
  boolean read(Run run, int number, int count, Page into);

  boolean isIncomplete();

  SparePages spare();
}
