package quarry.meta.storage.runs;

import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.protocol.Limits;

/**
 * The sizes of a listener's store.
 *
 * @param poolBytes native memory for pages, claimed as they are read
 */
public record RunOptions(long poolBytes, StoreLimits limits) {
  public RunOptions {
    // A stored key also has a byte for its kind, and one after its bucket.
    Limits.require(
        Limits.BUCKET_BYTES + Limits.KEY_BYTES + 2 <= PageFormat.MAX_KEY_BYTES,
        "a page must hold the longest key");
  }
}
