package quarry.meta.namespace.resident;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;

/**
 * Changes the tree, under the apply lock. A page that overflows is split and an empty one is freed;
 * sparse ones are not merged.
 */
final class Tree {
  private static final int HALF_FILL = PageWriter.FULL * 11 / 16;
  private static final byte[] EMPTY = {};

  private final Pages pages;
  private final PageWriter writer;
  private final LeafEditor editor;
  private final PageSearch search;

  private final PageReader reader = new PageReader();

  private int root;
  private int height;

  Tree(Pages pages) throws Pages.FullException {
    this.pages = pages;
    this.writer = new PageWriter(pages);
    this.editor = new LeafEditor(pages);
    this.search = new PageSearch(pages);
    newRoot(0);
  }

  /** Returns the tree as it is now, for readers that must not look for some keys in it. */
  ResidentView view(Missing missing) {
    return new ResidentView(pages, pages.newestGeneration, root, height, missing);
  }

  ResidentView view() {
    return view(Missing.NOTHING);
  }

  /** Applies rows with ascending, distinct keys, as one new generation. */
  void update(List<Row> rows) throws Pages.FullException {
    if (!rows.isEmpty()) {
      pages.beginGeneration();
      rewriteAll(rows.size() > 1 && liesInOneLeaf(rows) ? rows : editLeaves(rows));
    }
  }

  /** As {@link #update}, for a run of rows that has none of the tree's between them. */
  void load(List<Row> rows) throws Pages.FullException {
    pages.beginGeneration();
    rewriteAll(rows);
  }

  /** Such rows are being loaded in order, and are cheaper to write as whole pages. */
  private boolean liesInOneLeaf(List<Row> rows) {
    int[] ends = view().locate(rows.getFirst().key(), rows.getLast().key());
    return ends[0] == ends[1];
  }

  /** Makes the changes that fit into their leaves as they are, and returns the others. */
  private List<Row> editLeaves(List<Row> rows) {
    ResidentView view = view();
    List<Row> left = new ArrayList<>(0);
    for (int from = 0; from < rows.size(); from += ResidentView.KEYS_AT_ONCE) {
      byte[][] keys = new byte[Math.min(ResidentView.KEYS_AT_ONCE, rows.size() - from)][];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = rows.get(from + i).key();
      }
      int[] leaves = view.locate(keys);
      for (int i = 0; i < keys.length; i++) {
        if (!editor.apply(leaves[i], rows.get(from + i))) {
          left.add(rows.get(from + i));
        }
      }
    }
    return left;
  }

  private void rewriteAll(List<Row> rows) throws Pages.FullException {
    List<Row> splits = new ArrayList<>();
    if (!update(root, height, rows, splits)) {
      newRoot(0);
    }
    while (!splits.isEmpty()) {
      List<Row> children = splits;
      children.addFirst(PageFormat.pointer(EMPTY, root));
      splits = new ArrayList<>();
      newRoot(height + 1);
      rewrite(root, height, children, splits);
    }
  }

  /** Returns false if the page became empty and was freed. Adds pointers to any that split off. */
  private boolean update(int number, int level, List<Row> rows, List<Row> forParent)
      throws Pages.FullException {
    List<Row> changes = level == 0 ? rows : updateChildren(number, level, rows);
    return changes.isEmpty() || rewrite(number, level, changes, forParent);
  }

  /** Returns the changes that follow for the branch itself. */
  private List<Row> updateChildren(int branch, int level, List<Row> rows)
      throws Pages.FullException {
    List<Row> changes = new ArrayList<>(0);
    int to = 0;
    while (to < rows.size()) {
      int from = to++;
      byte[] first = rows.get(from).key();
      int child = search.childFor(branch, first);
      byte[] end = search.index < search.count ? search.copyKey(first) : null;
      if (end == null || Keys.isBelow(rows.getLast().key(), end)) {
        to = rows.size();
      } else {
        while (Keys.isBelow(rows.get(to).key(), end)) {
          to++;
        }
      }
      if (!update(child, level - 1, rows.subList(from, to), changes)) {
        changes.add(new Row(copyOf(branch).keyOf(child), null));
      }
    }
    return changes;
  }

  private boolean rewrite(int number, int level, List<Row> changes, List<Row> forParent)
      throws Pages.FullException {
    PageReader old = copyOf(number);
    writer.start(number, level > 0, fillBytes(number, old, changes), forParent);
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
        writer.add(change.key(), change.key().length, value, 0, PageFormat.storedLength(value));
      }
    }
    while (!old.atEnd()) {
      copyEntry(old);
    }
    if (writer.isEmpty()) {
      pages.free(number);
      return false;
    }
    writer.finish();
    return true;
  }

  /** Many rows at once, or rows at a page's end, are likely to be followed by more in order. */
  private int fillBytes(int number, PageReader old, List<Row> changes) {
    int growth = 0;
    for (int i = 0; i < changes.size() && growth <= PageWriter.FULL; i++) {
      growth += growthFrom(number, changes.get(i));
    }
    if (growth <= 0 || old.usedBytes() + growth <= PageWriter.FULL) {
      return PageWriter.FULL;
    }
    return growth > PageWriter.FULL / 2 || search.index == search.count
        ? PageWriter.FULL
        : HALF_FILL;
  }

  /** Seeks to a change, and returns about how many bytes it would add. */
  private int growthFrom(int number, Row change) {
    search.seek(number, change.key());
    int oldLength = search.exact ? PageFormat.valueLength(search.slot(search.index)) : 0;
    byte[] value = change.value();
    if (value == null) {
      return -oldLength;
    }
    int keyBytes =
        search.exact ? 0 : PageFormat.SLOT_BYTES + change.key().length - search.sharedBefore;
    return keyBytes + PageFormat.storedLength(value) - oldLength;
  }

  private void copyEntry(PageReader old) throws Pages.FullException {
    writer.add(old.key, old.keyLength(), old.page, old.valueOffset(), old.valueLength());
    old.next();
  }

  private void newRoot(int level) throws Pages.FullException {
    root = pages.allocate();
    height = level;
    writer.start(root, level > 0, PageWriter.FULL, List.of());
    writer.finish();
  }

  private PageReader copyOf(int number) {
    pages.read(number, reader.page);
    return reader;
  }
}
