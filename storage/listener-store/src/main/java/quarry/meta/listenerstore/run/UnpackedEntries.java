package quarry.meta.listenerstore.run;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.Group;
import quarry.meta.listenerstore.page.Page;
import quarry.meta.listenerstore.page.UnpackedGroup;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.Row.Prior;

/**
 * Walks a whole level for a merge, unpacking a group at a time. Its pages must wait for the disk.
 */
public final class UnpackedEntries extends Entries {
  public final UnpackedGroup rows;

  private final Iterator<Run> runs;
  private final RunPages pages;
  private final Page page;
  private final Group group;
  private final ByteWriter loaded = new ByteWriter(0);
  private @Nullable Run run;
  private int number;
  private int row;

  UnpackedEntries(Level level, RunPages pages) {
    super(null);
    this.runs = level.runs().iterator();
    this.pages = pages;
    this.page = pages.spare().take();
    this.group = page.group;
    this.rows = new UnpackedGroup(group);
  }

  /** The current entry's number in its group. */
  public int row() {
    return row;
  }

  public void moveToLastOfGroup() {
    moveTo(group.rows() - 1);
  }

  /** Returns how many bytes its key shares with another layer's, which differs. */
  public int sharedWith(Entries other) {
    return Arrays.mismatch(
        key, keyAt, keyAt + keyLength, other.key, other.keyAt, other.keyAt + other.keyLength);
  }

  /** Takes every row on the way, since a merge starts at the first. */
  @Override
  public boolean seek(byte[] target, int length) {
    boolean hasEntry = run != null || enterRun();
    while (hasEntry && isBelow(target, length)) {
      hasEntry = next();
    }
    return hasEntry;
  }

  @Override
  public boolean next() {
    if (row + 1 == group.rows()) {
      return nextGroup();
    }
    moveTo(row + 1);
    return true;
  }

  @Override
  public Prior prior() {
    return group.prior(row);
  }

  @Override
  public boolean loadValue() {
    group.readKey(row);
    boolean isWhole =
        Objects.requireNonNull(run).readValue(number, page, row, pages, loaded.clear());
    setValue(loaded);
    return isWhole;
  }

  @Override
  public void close() {
    pages.spare().giveBack(page);
  }

  private void moveTo(int wanted) {
    row = wanted;
    keyAt = rows.keyAt(row);
    keyLength = rows.keyLength(row);
    isDelete = group.isDelete(row);
  }

  private boolean nextGroup() {
    if (group.number() + 1 < page.groups()) {
      return enterGroup(group.number() + 1);
    }
    Run current = Objects.requireNonNull(run);
    int next = number + 1 + page.overflowPages();
    return next < current.summary().indexAt() ? enterPage(current, next) : enterRun();
  }

  private boolean enterRun() {
    if (!runs.hasNext()) {
      return false;
    }
    run = runs.next();
    return enterPage(run, 0);
  }

  private boolean enterPage(Run current, int wanted) {
    if (!pages.read(current, wanted, current.summary().indexAt() - wanted, page)) {
      throw new IllegalStateException("a merge cannot do without a page");
    }
    number = wanted;
    page.openRows();
    return enterGroup(0);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean enterGroup(int wanted) {
    group.open(wanted);
    rows.unpackKeys();
    if (key != rows.bytes()) {
      key = rows.bytes();
    }
    moveTo(0);
    return true;
  }
}
