package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Group;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.ListBounds;
import quarry.meta.namespace.store.Row.Prior;

/** Walks a level, a group at a time. */
public final class LevelEntries extends Entries {
  private static final int NOT_STARTED = -1;

  private final RunPages pages;
  private final Page page;
  private final Group group;
  private final ByteWriter loaded = new ByteWriter(0);
  private Level level;

  /** Whether it copies only what it reads, and so may throw {@link Page.EvictedException}. */
  private boolean isLazy;

  /** How many bytes all of the keys that it should meet have in common. */
  private int commonBytes;

  /** The run's in the level. */
  private int position = NOT_STARTED;

  private int number;
  private int row;

  /** Whether all of the open group lies below the end. */
  private boolean isInside;

  LevelEntries(Level level, byte @Nullable [] to, RunPages pages) {
    super(to);
    this.level = level;
    this.pages = pages;
    this.page = pages.spare().take();
    this.group = page.group;
    this.key = group.key;
  }

  /** Starts again, for the keys of a level that lie within some bounds. */
  void reset(Level next, ListBounds bounds, boolean lazily) {
    if (!next.equals(level)) {
      level = next;
    }
    endAt(bounds.to);
    commonBytes = bounds.prefixLength();
    isLazy = lazily;
    bookmark = UNMARKED;
    position = NOT_STARTED;
  }

  /** Holds the current entry. */
  public Group group() {
    return group;
  }

  /** The current entry's number in its group. */
  public int row() {
    return row;
  }

  /** The current entry's place in its run. */
  long place() {
    return Run.placeOf(number, page, row);
  }

  /** Passes over the group's rows before this one. The next move must be {@link #next}. */
  public void skipTo(int end) {
    row = end - 1;
  }

  /**
   * For a put: returns the end of the puts that follow in its group, up to so many in all, that lie
   * below both the end and another layer's entry.
   */
  int endOfPuts(int most, @Nullable Entries other) {
    int end = Math.min(group.nextDelete(row), row + most);
    if (other != null) {
      return group.firstFrom(row + 1, end, other.key, other.keyLength);
    }
    return isInside ? end : group.firstFrom(row + 1, end, requireNonNull(to), toLength);
  }

  /**
   * As the first {@link #seek}, to a folder that is the whole range.
   *
   * @param place where the hash index of the run at this position says that the folder starts
   */
  boolean seekFolder(byte[] folder, int length, int runPosition, int place) {
    if (!load(runPosition, place >>> HashIndex.ROW_BITS, true)) {
      return false;
    }
    row = page.openGroupOf(place & HashIndex.ROW_MASK);
    boolean isFirst =
        row == 0
            ? group.sharedWithLast() < length
            : group.firstFrom(row - 1, row, folder, length) == row;
    if (isFirst && enterGroup() && !isBelow(folder, length)) {
      return true;
    }
    position = NOT_STARTED;
    return seek(folder, length);
  }

  @Override
  public boolean seek(byte[] target, int length) {
    if (position != NOT_STARTED) {
      if (stepTo(row + 1, target, length)) {
        return enterGroup();
      }
      // The next folder is often near, and a page in memory costs less than the index would.
      int next = nextNumber();
      if (next < run().summary().indexAt() && pages.holds(run(), next)) {
        if (!load(position, next, isLazy)) {
          return false;
        }
        group.open(0);
        if (stepTo(0, target, length)) {
          return enterGroup();
        }
      }
    } else if (bookmark >= 0) {
      return search((int) (bookmark >>> Integer.SIZE), (int) bookmark, target, length);
    }
    return seekByIndex(target, length);
  }

  @Override
  public boolean next() {
    return ++row < group.rows() ? read() : nextGroup(commonBytes);
  }

  @Override
  public Prior prior() {
    return group.prior(row);
  }

  @Override
  public boolean loadValue() {
    boolean isWhole = run().readValue(number, page, row, pages, loaded.clear());
    setValue(loaded);
    return isWhole;
  }

  @Override
  public boolean loadHead() {
    if (!group.holdsRecords()) {
      return loadValue();
    }
    group.readHead(loaded.clear());
    setValue(loaded);
    return true;
  }

  @Override
  public void close() {
    pages.spare().giveBack(page);
  }

  private boolean seekByIndex(byte[] target, int length) {
    int wanted = level.positionOf(target, length);
    if (wanted == level.runs().size() || !level.runs().get(wanted).startsBelow(target, length)) {
      return enterRun(wanted);
    }
    long entry = level.runs().get(wanted).locate(target, length, pages);
    if (entry == Run.NOWHERE) {
      return false;
    }
    if (wanted == position && (int) entry <= number) {
      return nextGroup(0);
    }
    if (position == NOT_STARTED) {
      bookmark = (long) wanted << Integer.SIZE | (int) entry;
    }
    return search(wanted, (int) entry, target, length);
  }

  private boolean search(int wanted, int pageNumber, byte[] target, int length) {
    if (!load(wanted, pageNumber, isLazy)) {
      return false;
    }
    page.openGroupOf(target, length);
    row = group.firstFrom(0, group.rows(), target, length);
    return row < group.rows() ? enterGroup() : nextGroup(0);
  }

  /** Looks through the page from a row of the open group on. Returns false at the page's end. */
  private boolean stepTo(int from, byte[] target, int length) {
    row = group.firstFrom(from, group.rows(), target, length);
    if (row == group.rows()) {
      page.prefetchGroups(group.number() + 1);
    }
    while (row == group.rows() && group.number() + 1 < page.groups()) {
      group.open(group.number() + 1);
      row = group.firstFrom(0, group.rows(), target, length);
    }
    return row < group.rows();
  }

  /** Stops instead, if the next key shares fewer bytes than these with the open group's last. */
  private boolean nextGroup(int leastShared) {
    if (group.sharedWithNext() < leastShared) {
      return false;
    }
    if (group.number() + 1 < page.groups()) {
      return startGroup(group.number() + 1);
    }
    return nextNumber() < run().summary().indexAt()
        ? load(position, nextNumber(), isLazy) && startGroup(0)
        : enterRun(position + 1);
  }

  private boolean enterRun(int wanted) {
    return wanted < level.runs().size()
        && (to == null || level.runs().get(wanted).startsBelow(to, toLength))
        && load(wanted, 0, isLazy)
        && startGroup(0);
  }

  private boolean load(int wanted, int pageNumber, boolean lazily) {
    position = wanted;
    number = pageNumber;
    if (!(lazily ? pages.open(run(), number, page) : pages.read(run(), number, 1, page))) {
      return false;
    }
    page.openRows();
    return true;
  }

  private boolean startGroup(int wanted) {
    group.open(wanted);
    row = 0;
    return enterGroup();
  }

  private boolean enterGroup() {
    isInside = to == null || group.comparePrefix(to, toLength) < 0;
    return read();
  }

  private boolean read() {
    group.readKey(row);
    keyLength = group.keyLength;
    isDelete = group.isDelete(row);
    return isInside || isBelow(requireNonNull(to), toLength);
  }

  private int nextNumber() {
    return number + 1 + page.overflowPages();
  }

  /** The current entry's. */
  Run run() {
    return level.runs().get(position);
  }
}
