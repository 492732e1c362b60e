package quarry.meta.faults.history;

import org.jspecify.annotations.Nullable;

/**
 * What the change stream says that the entry at an index did to one key.
 *
 * @param timeMs the entry's
 * @param by the name of its author, if it gives one
 * @param movedTo on the first half of a rename, the new key
 */
public record Change(
    long index,
    long timeMs,
    String bucket,
    String key,
    @Nullable Item before,
    @Nullable Item after,
    @Nullable String by,
    @Nullable String movedTo) {}
