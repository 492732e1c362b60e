package quarry.meta.namespace.codec;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.Limits;

/**
 * One bucket or object row changes. Null stands for absent.
 *
 * @param before the old value, less any inline body; the change stream reads it, and the store
 *     whether it is null
 */
public record Effect(RowKey key, byte @Nullable [] before, byte @Nullable [] after) {
  /** Returns about what it takes in a heap, or in a page of changes. The log may hold far less. */
  public int weight() {
    return weight(key, length(before) + length(after));
  }

  /** Returns the weight of an effect with so many bytes of records. */
  public static int weight(RowKey key, int recordBytes) {
    return Limits.CHANGE_OVERHEAD_BYTES + key.bytes().length + recordBytes;
  }

  static int length(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }

  public Row toRow() {
    return new Row(key.bytes(), after, before == null ? Row.Prior.ABSENT : Row.Prior.PRESENT);
  }
}
