package quarry.meta.namespace.resident;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.StoreView;

/** Walks leaves. Once one cannot be used, the store's own cursor takes over from that key. */
final class ResidentCursor implements Cursor {
  private final ResidentView view;
  private final StoreView stored;
  private final byte[] to;

  /** Where the first range that has not been copied begins, or {@link #to} if that is lower. */
  private final byte[] copiedEnd;

  private final PageSearch search;
  private final PageReader leaf = PageReader.borrow();
  private byte[] value = new byte[128];
  private int leavesLeft;
  private int leafNumber;

  /** Where the first move goes; null once it has been made. */
  private byte @Nullable [] from;

  /** The least key that the next leaf may hold, or {@link #copiedEnd} if that is lower. */
  private byte[] leafEnd = {};

  /** The leaf's parent, where the search for a later leaf starts if it is below this key. */
  private byte[] parentEnd = {};

  private int parentNumber;
  private @Nullable Cursor successor;

  ResidentCursor(ResidentView view, StoreView stored, int maxLeaves, byte[] from, byte[] to) {
    this.view = view;
    this.search = new PageSearch(view.pages);
    this.stored = stored;
    this.leavesLeft = maxLeaves;
    this.from = from;
    this.to = to;
    this.copiedEnd = view.missing.firstIn(from, to);
  }

  @Override
  public boolean next() {
    if (from != null) {
      return seek(from);
    }
    if (successor != null) {
      return successor.next();
    }
    leaf.next();
    return leaf.atEnd() ? seek(leafEnd) : arrive();
  }

  @Override
  public boolean seek(byte[] target) {
    from = null;
    if (successor != null) {
      return successor.seek(target);
    }
    for (; Keys.isBelow(target, copiedEnd); target = leafEnd) {
      if (!moveTo(target)) {
        return handOver(target);
      }
      if (!leaf.atEnd()) {
        return arrive();
      }
    }
    return handOver(target);
  }

  @Override
  public byte[] keyBuffer() {
    return successor == null ? leaf.key : successor.keyBuffer();
  }

  @Override
  public int keyLength() {
    return successor == null ? leaf.keyLength() : successor.keyLength();
  }

  @Override
  public byte[] valueBuffer() {
    if (successor != null) {
      return successor.valueBuffer();
    }
    if (value.length < leaf.valueLength()) {
      value = new byte[PageFormat.MAX_VALUE_BYTES];
    }
    System.arraycopy(leaf.page, leaf.valueOffset(), value, 0, leaf.valueLength());
    return value;
  }

  @Override
  public int valueLength() {
    return successor == null ? leaf.valueLength() : successor.valueLength();
  }

  @Override
  public void close() {
    leaf.giveBack();
    if (successor != null) {
      successor.close();
    }
  }

  /** Places the reader in the target's leaf, or returns false if memory cannot be used. */
  private boolean moveTo(byte[] target) {
    try {
      boolean inNewLeaf = !Keys.isBelow(target, leafEnd);
      if (inNewLeaf && (leavesLeft-- <= 0 || !descend(target))) {
        return false;
      }
      if (inNewLeaf) {
        view.pages.read(leafNumber, leaf.page);
      }
      search.seek(leafNumber, target);
      if (!view.pages.isUnchanged(leafNumber, view.generation)) {
        return false;
      }
    } catch (IllegalStateException closed) {
      return false;
    }
    leaf.moveTo(search, target);
    return true;
  }

  private boolean descend(byte[] target) {
    boolean sameParent = Keys.isBelow(target, parentEnd);
    leafNumber = sameParent ? parentNumber : view.root;
    leafEnd = sameParent ? parentEnd : copiedEnd;
    for (int level = sameParent ? 1 : view.height; level > 0; level--) {
      parentNumber = leafNumber;
      parentEnd = leafEnd;
      leafNumber = search.childFor(parentNumber, target);
      byte[] next = search.index < search.count ? search.copyKey(target) : copiedEnd;
      if (!view.pages.isUnchanged(parentNumber, view.generation)) {
        return false;
      }
      leafEnd = Keys.isBelow(next, leafEnd) ? next : leafEnd;
    }
    return true;
  }

  private boolean arrive() {
    if (leaf.compareKey(copiedEnd) >= 0) {
      return handOver(copiedEnd);
    }
    return leaf.valueLength() > 0 || handOver(leaf.copyKey());
  }

  private boolean handOver(byte[] target) {
    if (!Keys.isBelow(target, to)) {
      return false;
    }
    successor = stored.cursor(target, to);
    return successor.next();
  }
}
