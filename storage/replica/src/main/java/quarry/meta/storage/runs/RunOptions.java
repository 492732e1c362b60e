package quarry.meta.storage.runs;

import quarry.meta.listenerstore.run.StoreLimits;

/**
 * The sizes of a listener's store.
 *
 * @param poolBytes native memory for pages, claimed as they are read
 */
public record RunOptions(long poolBytes, StoreLimits limits) {}
