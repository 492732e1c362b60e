package quarry.meta.namespace.store;

import org.jspecify.annotations.Nullable;

/**
 * A put, or a delete if {@code value} is null.
 *
 * @param prior whether the key existed. A store may rely on it, so it must be true or unknown
 */
public record Row(byte[] key, byte @Nullable [] value, Prior prior) {
  /** What a key was just before a change. */
  public enum Prior {
    ABSENT,
    PRESENT,
    UNKNOWN
  }

  public Row(byte[] key, byte @Nullable [] value) {
    this(key, value, Prior.UNKNOWN);
  }
}
