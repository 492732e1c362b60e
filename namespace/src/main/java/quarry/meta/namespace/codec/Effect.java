package quarry.meta.namespace.codec;

import org.jspecify.annotations.Nullable;

/**
 * One bucket or object row changes. Null stands for absent.
 *
 * @param before the old value, less any inline body; only the change stream reads it
 */
public record Effect(RowKey key, byte @Nullable [] before, byte @Nullable [] after) {}
