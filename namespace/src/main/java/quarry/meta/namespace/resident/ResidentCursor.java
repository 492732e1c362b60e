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
  private final PageReader leaf = PageReader.borrow();
  private byte[] value = new byte[128];
  private int leavesLeft;

  /** Where the first move goes; null once it has been made. */
  private byte @Nullable [] from;

  /** The least key that the next leaf may hold, or the range's end if that is lower. */
  private byte[] leafEnd = {};

  private @Nullable Cursor successor;

  ResidentCursor(ResidentView view, StoreView stored, int maxLeaves, byte[] from, byte[] to) {
    this.view = view;
    this.stored = stored;
    this.leavesLeft = maxLeaves;
    this.from = from;
    this.to = to;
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
    for (; Keys.isBelow(target, to); target = leafEnd) {
      if (!Keys.isBelow(target, leafEnd) && !loadLeaf(target)) {
        return handOver(target);
      }
      leaf.seek(target);
      if (!leaf.atEnd()) {
        return arrive();
      }
    }
    return false;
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
      value = new byte[Entries.MAX_VALUE_BYTES];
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

  private boolean loadLeaf(byte[] target) {
    leafEnd = to;
    return leavesLeft-- > 0 && view.descend(target, leaf, this::narrowLeafEnd);
  }

  private void narrowLeafEnd(PageReader branch) {
    if (branch.compareKey(leafEnd) < 0) {
      leafEnd = branch.copyKey();
    }
  }

  private boolean arrive() {
    return leaf.compareKey(to) < 0 && (leaf.valueLength() > 0 || handOver(leaf.copyKey()));
  }

  private boolean handOver(byte[] target) {
    successor = stored.cursor(target, to);
    return successor.next();
  }
}
