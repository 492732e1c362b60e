package quarry.meta.namespace.store;

import org.jspecify.annotations.Nullable;

/** A put, or a delete if {@code value} is null. */
public record Row(byte[] key, byte @Nullable [] value) {}
