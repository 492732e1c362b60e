package quarry.meta.namespace.codec;

import org.jspecify.annotations.Nullable;

/**
 * One bucket or object row changes. Null stands for absent.
 *
 * @param before the old value, less any inline body; the change stream reads it, and the census
 *     whether it is null
 */
public record Effect(RowKey key, byte @Nullable [] before, byte @Nullable [] after) {}
