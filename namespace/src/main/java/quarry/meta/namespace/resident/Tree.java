package quarry.meta.namespace.resident;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.namespace.store.Row;

/**
 * Changes the tree, under the apply lock. A page that overflows is split and an empty one is freed;
 * sparse ones are not merged.
 */
final class Tree {
  /** Pages filled in bulk keep room for a few more rows. */
  private static final int BULK_FILL = PageWriter.FULL * 7 / 8;

  private static final int HALF_FILL = PageWriter.FULL * 5 / 8;
  private static final byte[] EMPTY = {};

  private final Pages pages;
  private final PageWriter writer;

  /** One for each level, leaves first. */
  private final List<PageReader> readers = new ArrayList<>(List.of(new PageReader()));

  private long generation;
  private int root;
  private int height;

  Tree(Pages pages) throws Pages.FullException {
    this.pages = pages;
    this.writer = new PageWriter(pages);
    newRoot(0);
  }

  ResidentView view() {
    return new ResidentView(pages, generation, root, height);
  }

  /** Applies rows with ascending, distinct keys, as one new generation. */
  void update(List<Row> rows) throws Pages.FullException {
    generation++;
    List<Row> splits = new ArrayList<>();
    if (!update(root, height, rows, splits)) {
      newRoot(0);
    }
    while (!splits.isEmpty()) {
      List<Row> children = splits;
      children.addFirst(Entries.pointer(EMPTY, root));
      splits = new ArrayList<>();
      newRoot(height + 1);
      rewrite(load(root, height), root, true, children, splits);
    }
  }

  /** Returns false if the page became empty and was freed. Adds pointers to any that split off. */
  private boolean update(int number, int level, List<Row> rows, List<Row> forParent)
      throws Pages.FullException {
    PageReader page = load(number, level);
    List<Row> changes = level == 0 ? rows : updateChildren(page, level, rows);
    return changes.isEmpty() || rewrite(page, number, level > 0, changes, forParent);
  }

  /** Returns the changes that follow for the branch itself. */
  private List<Row> updateChildren(PageReader branch, int level, List<Row> rows)
      throws Pages.FullException {
    List<Row> changes = new ArrayList<>(0);
    int to = 0;
    while (to < rows.size()) {
      int from = to++;
      int child = branch.childFor(rows.get(from).key());
      while (to < rows.size() && branch.compareKey(rows.get(to).key()) > 0) {
        to++;
      }
      if (!update(child, level - 1, rows.subList(from, to), changes)) {
        changes.add(new Row(branch.keyOf(child), null));
      }
    }
    return changes;
  }

  private boolean rewrite(
      PageReader old, int number, boolean isBranch, List<Row> changes, List<Row> forParent)
      throws Pages.FullException {
    writer.start(number, isBranch, generation, fillBytes(old, changes), forParent);
    old.first();
    for (Row change : changes) {
      while (old.compareKey(change.key()) < 0) {
        copyEntry(old);
      }
      if (old.compareKey(change.key()) == 0) {
        old.next();
      }
      byte[] value = change.value();
      if (value != null) {
        writer.add(change.key(), change.key().length, value, 0, Entries.storedLength(value));
      }
    }
    while (!old.atEnd()) {
      copyEntry(old);
    }
    if (writer.isEmpty()) {
      pages.free(number, generation);
      return false;
    }
    writer.finish();
    return true;
  }

  /** Many rows at once, or rows at a page's end, are likely to be followed by more in order. */
  private static int fillBytes(PageReader old, List<Row> changes) {
    int growth = 0;
    for (int i = 0; i < changes.size() && growth <= PageWriter.FULL; i++) {
      growth += old.growthFrom(changes.get(i));
    }
    if (growth <= 0 || old.usedBytes() + growth <= PageWriter.FULL) {
      return PageWriter.FULL;
    }
    return growth > PageWriter.FULL / 2 || old.atEnd() ? BULK_FILL : HALF_FILL;
  }

  private void copyEntry(PageReader old) throws Pages.FullException {
    writer.add(old.key, old.keyLength(), old.page, old.valueOffset(), old.valueLength());
    old.next();
  }

  private void newRoot(int level) throws Pages.FullException {
    root = pages.allocate();
    height = level;
    writer.start(root, level > 0, generation, PageWriter.FULL, List.of());
    writer.finish();
    if (level == readers.size()) {
      readers.add(new PageReader());
    }
  }

  private PageReader load(int number, int level) {
    PageReader reader = readers.get(level);
    if (!reader.load(pages, number, generation)) {
      throw new IllegalStateException("the resident rows are closed");
    }
    return reader;
  }
}
