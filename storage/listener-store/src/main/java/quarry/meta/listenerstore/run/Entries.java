package quarry.meta.listenerstore.run;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.Row.Prior;

/**
 * Walks one layer's puts and deletes forwards. A move returns false at the end, or if it left the
 * read incomplete. The fields describe the current entry.
 */
public abstract class Entries implements AutoCloseable {
  static final byte[] NONE = {};

  // Two values of a bookmark. Any other is the layer's own.
  static final long UNMARKED = -1;
  static final long NOTHING_IN_RANGE = -2;

  /** What the first seek found out, so that a read that has waited need not search again. */
  long bookmark = UNMARKED;

  public byte[] key = NONE;

  /** Where the key starts in its array. It is 0 except in {@link MergedEntries#toRewrite}. */
  public int keyAt;

  public int keyLength;
  public boolean isDelete;

  /** Set by {@link #loadValue}. */
  public byte[] value = NONE;

  public int valueLength;

  /** It ends below the first bytes of this key, if there is one. */
  protected byte @Nullable [] to;

  protected int toLength;

  protected Entries(byte @Nullable [] to) {
    this.to = to;
    this.toLength = to == null ? 0 : to.length;
  }

  /**
   * Returns what an entry adds to the number of live keys. Over all layers, a key's weights add up
   * to 1 if it is live and 0 if not; an unknown prior can only add more. So a range whose weights
   * add up to 0 is empty.
   */
  public static int weight(boolean isDelete, Prior prior) {
    return (isDelete ? 0 : 1) - (prior == Prior.PRESENT ? 1 : 0);
  }

  /** Moves to the first entry at or after a target, which is above any current key. */
  public abstract boolean seek(byte[] target, int length);

  public abstract boolean next();

  /** What the key is in the layers below. */
  public abstract Prior prior();

  /** For a put. */
  public abstract boolean loadValue();

  /** As {@link #loadValue}, but an object's record may end anywhere after its head. */
  public boolean loadHead() {
    return loadValue();
  }

  @Override
  public void close() {}

  public final boolean isBelow(byte[] other) {
    return isBelow(other, other.length);
  }

  public final boolean isBelow(byte[] other, int length) {
    return Arrays.compareUnsigned(key, keyAt, keyAt + keyLength, other, 0, length) < 0;
  }

  // Storing a reference in an old object costs the collector a fence, so these two look first.

  @SuppressWarnings("ReferenceEquality")
  protected final void endAt(ByteWriter end) {
    if (to != end.array()) {
      to = end.array();
    }
    toLength = end.size();
  }

  @SuppressWarnings("ReferenceEquality")
  protected final void setValue(ByteWriter loaded) {
    if (value != loaded.array()) {
      value = loaded.array();
    }
    valueLength = loaded.size();
  }
}
