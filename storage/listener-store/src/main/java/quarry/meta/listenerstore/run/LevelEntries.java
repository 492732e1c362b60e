package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;

/** Walks a level, a page at a time. */
final class LevelEntries extends Entries {
  private final Level level;
  private final byte @Nullable [] to;
  private final RunPages pages;
  private final Page page;

  /** Null until the first move. */
  private @Nullable Run run;

  private int position;
  private int number;
  private int row;
  private byte[] overflow = NONE;

  LevelEntries(Level level, byte @Nullable [] to, RunPages pages) {
    this.level = level;
    this.to = to;
    this.pages = pages;
    this.page = pages.spare().take();
    this.key = page.key;
  }

  @Override
  public boolean seek(byte[] target) {
    if (run != null) {
      int found = page.searchAfter(row, target);
      if (found < page.rows()) {
        return moveTo(found);
      }
    } else if (bookmark >= 0) {
      return enterPage((int) (bookmark >>> Integer.SIZE), (int) bookmark, target);
    }
    int wanted = level.positionOf(target);
    if (wanted == level.runs().size()
        || !Keys.isBelow(level.runs().get(wanted).firstKey(), target)) {
      return enterRun(wanted);
    }
    Run holder = level.runs().get(wanted);
    long entry = holder.locate(target, pages);
    if (entry == Run.NOWHERE) {
      return false;
    }
    if (holder.equals(run) && (int) entry == number) {
      return nextPage();
    }
    if (run == null) {
      bookmark = (long) wanted << Integer.SIZE | (int) entry;
    }
    return enterPage(wanted, (int) entry, target);
  }

  private boolean enterPage(int wanted, int pageNumber, byte[] target) {
    Run holder = level.runs().get(wanted);
    position = wanted;
    run = holder;
    number = pageNumber;
    while (pages.open(holder, number, page)) {
      try {
        return land(target);
      } catch (Page.EvictedException _) {
        Thread.onSpinWait();
      }
    }
    return false;
  }

  /** The upper levels seldom have a key in a list's range, and then their pages are not copied. */
  private boolean land(byte[] target) {
    page.openRows();
    int found = page.search(target);
    if (found == page.rows()) {
      return nextPage();
    }
    moveTo(found);
    if (to != null && !isBelow(to)) {
      return false;
    }
    page.keepFrom(found);
    return true;
  }

  @Override
  public boolean next() {
    return row + 1 < page.rows() ? moveTo(row + 1) : nextPage();
  }

  @Override
  public boolean loadValue() {
    if (!page.overflows(row)) {
      value = page.value;
      valueLength = page.readValue(row);
      return true;
    }
    Run current = requireNonNull(run);
    valueLength = current.overflowLength(number, page);
    overflow = overflow.length >= valueLength ? overflow : new byte[valueLength];
    value = overflow;
    return current.readOverflow(number, page, value, pages);
  }

  @Override
  public boolean loadHead() {
    if (!page.overflows(row)) {
      return loadValue();
    }
    value = page.value;
    valueLength = PageFormat.HEAD_BYTES;
    page.copyHead(value);
    return Records.holdsHead(value, valueLength) || loadValue();
  }

  @Override
  public void close() {
    pages.spare().giveBack(page);
  }

  private boolean nextPage() {
    Run current = requireNonNull(run);
    int next = number + 1 + page.overflowPages();
    return next < current.summary().indexAt()
        ? load(current, next) && moveTo(0)
        : enterRun(position + 1);
  }

  private boolean enterRun(int wanted) {
    if (wanted == level.runs().size()) {
      return false;
    }
    position = wanted;
    Run next = level.runs().get(wanted);
    return (to == null || Keys.isBelow(next.firstKey(), to)) && load(next, 0) && moveTo(0);
  }

  private boolean load(Run holder, int pageNumber) {
    run = holder;
    number = pageNumber;
    if (!pages.read(holder, pageNumber, 1, page)) {
      return false;
    }
    page.openRows();
    return true;
  }

  private boolean moveTo(int found) {
    row = found;
    page.readKey(found);
    keyLength = page.keyLength;
    isDelete = page.isDelete(found);
    prior = page.prior(found);
    return true;
  }
}
