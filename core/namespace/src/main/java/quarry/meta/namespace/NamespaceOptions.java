package quarry.meta.namespace;

import java.util.function.LongSupplier;

/**
 * What a {@link Namespace} needs from its host.
 *
 * @param clusterId binds continuation tokens to this cluster
 * @param cacheBytes heap for cached rows, claimed as the namespace grows; a listener needs none
 * @param nanoClock monotonic; times the leases of pins
 * @param random names pins and places the versions after a restore, so it must differ between nodes
 *     and between restarts
 */
public record NamespaceOptions(
    String clusterId, long cacheBytes, LongSupplier nanoClock, LongSupplier random) {}
