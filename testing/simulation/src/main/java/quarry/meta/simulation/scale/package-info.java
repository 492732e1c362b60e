/**
 * A performance model of a large cluster: the production replicas on machines with limited links
 * and processors, under a steady load of opaque writes and empty reads. It answers questions about
 * the protocol's shape, such as latency against tree depth, and checks that every read is fresh.
 */
@NullMarked
package quarry.meta.simulation.scale;

import org.jspecify.annotations.NullMarked;
