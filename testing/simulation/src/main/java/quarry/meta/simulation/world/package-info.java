/**
 * Simulated time, chance, processes and network. A run is a function of its seed: everything is on
 * one thread, and nothing reads a real clock or an unseeded random number.
 */
@NullMarked
package quarry.meta.simulation.world;

import org.jspecify.annotations.NullMarked;
