package quarry.meta.namespace.codec;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Row;

/**
 * One bucket or object row changes. Null stands for absent.
 *
 * @param before the old value, less any inline body; the change stream reads it, and the store
 *     whether it is null
 */
public record Effect(RowKey key, byte @Nullable [] before, byte @Nullable [] after) {
  public Row toRow() {
    return new Row(key.bytes(), after, before == null ? Row.Prior.ABSENT : Row.Prior.PRESENT);
  }
}
