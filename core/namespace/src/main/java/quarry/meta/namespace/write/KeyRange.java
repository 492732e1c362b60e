package quarry.meta.namespace.write;

import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

/** The stored keys from {@code from} and below {@code to}. */
public record KeyRange(RowKey from, RowKey to) {
  public static KeyRange withPrefix(byte[] prefix) {
    return new KeyRange(new RowKey(prefix), new RowKey(Keys.afterPrefix(prefix, prefix.length)));
  }

  public boolean contains(RowKey key) {
    return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
  }
}
