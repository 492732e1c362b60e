/**
 * Simulated nodes. Each runs the production replica, read gate, namespace and write pipeline; only
 * the threads and sockets that join them in the server are replaced.
 */
@NullMarked
package quarry.meta.simulation.cluster;

import org.jspecify.annotations.NullMarked;
