/**
 * Runs whole clusters of the production state machines on one thread, from a seed, under faults,
 * and checks every promise as they run. Start at {@link quarry.meta.simulation.Simulation}.
 */
@NullMarked
package quarry.meta.simulation;

import org.jspecify.annotations.NullMarked;
