package quarry.meta.archive;

import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/** Cuts and checks pages of full entries. */
final class Pages {
  private Pages() {}

  static ChangePage after(ChangePage page, long index) {
    return page.toBuilder()
        .clearEntries()
        .addAllEntries(
            page.getEntriesList().stream().filter(entry -> entry.getIndex() > index).toList())
        .build();
  }

  /** The page as it would be if it had been asked to end no later than a point. */
  static ChangePage through(ChangePage page, Point last) {
    if (page.getLastIndex() <= last.index()) {
      return page;
    }
    ChangePage.Builder part = page.toBuilder().clearEntries().setLastIndex(last.index());
    long hash =
        page.getEntriesList().stream()
            .filter(entry -> entry.getIndex() == last.index() && last.hash() == 0)
            .mapToLong(ChangeEntry::getHash)
            .findAny()
            .orElse(last.hash());
    part.getCursorBuilder().setIndex(last.index()).setHash(hash);
    return part.addAllEntries(
            page.getEntriesList().stream().filter(e -> e.getIndex() <= last.index()).toList())
        .build();
  }

  /** Ends the page at its first entry of {@code reset-time}, given the log's time before it. */
  static ChangePage throughFirstReset(ChangePage page, long startMs) {
    long timeMs = startMs;
    for (ChangeEntry entry : page.getEntriesList()) {
      if (entry.getTimeMs() < timeMs) {
        return through(page, Point.of(entry));
      }
      timeMs = entry.getTimeMs();
    }
    return page;
  }

  static boolean endsWithReset(ChangePage page, long startMs) {
    int count = page.getEntriesCount();
    return count > 0
        && page.getEntries(count - 1).getTimeMs()
            < (count > 1 ? page.getEntries(count - 2).getTimeMs() : startMs);
  }

  /** Throws unless the page goes on from the start, in order. */
  static Point endOf(ChangePage page, Point start) {
    long index = start.index();
    long timeMs = start.timeMs();
    for (ChangeEntry entry : page.getEntriesList()) {
      if (entry.getIndex() <= index) {
        throw new IllegalStateException("entry " + entry.getIndex() + " came after " + index);
      }
      index = entry.getIndex();
      timeMs = entry.getTimeMs();
    }
    if (page.getLastIndex() < Math.max(index, start.index() + 1)) {
      throw new IllegalStateException("a page ends at " + page.getLastIndex() + ", after " + index);
    }
    return new Point(page.getLastIndex(), page.getCursor().getHash(), timeMs);
  }

  static long countChanges(ChangePage page) {
    return page.getEntriesList().stream().mapToLong(ChangeEntry::getChangesCount).sum();
  }
}
