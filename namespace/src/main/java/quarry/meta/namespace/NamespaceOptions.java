package quarry.meta.namespace;

import java.util.function.LongSupplier;

/**
 * What a {@link Namespace} needs from its host.
 *
 * @param clusterId binds continuation tokens to this cluster
 * @param cacheBytes heap for cached records and pages, claimed as the namespace grows
 * @param residentBytes native memory for a copy of all rows, claimed only if they fit; may be 0
 * @param nanoClock monotonic; times the leases of pins
 * @param random names pins, so it must differ between nodes and between restarts
 * @param cellRows how finely rows are counted where deletes are dense; tests make it tiny
 */
public record NamespaceOptions(
    String clusterId,
    long cacheBytes,
    long residentBytes,
    LongSupplier nanoClock,
    LongSupplier random,
    int cellRows) {
  /** Stepping over this many deleted keys takes about a tenth of a millisecond. */
  private static final int CELL_ROWS = 512;

  public NamespaceOptions(
      String clusterId,
      long cacheBytes,
      long residentBytes,
      LongSupplier nanoClock,
      LongSupplier random) {
    this(clusterId, cacheBytes, residentBytes, nanoClock, random, CELL_ROWS);
  }
}
