/**
 * Puts load on a cluster: connections, loading, arrivals, and the reads and writes of each
 * workload.
 */
@NullMarked
package quarry.meta.bench.load;

import org.jspecify.annotations.NullMarked;
