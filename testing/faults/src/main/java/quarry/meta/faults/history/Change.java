package quarry.meta.faults.history;

import org.jspecify.annotations.Nullable;

/** What the change stream says that the entry at an index did to one key. */
public record Change(
    long index, String bucket, String key, @Nullable Item before, @Nullable Item after) {}
