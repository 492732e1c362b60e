/**
 * The storage ports over a simulated disk. A {@link quarry.meta.simulation.disk.Disk} outlives
 * processes; the ports belong to one process, and what they have not synced may die with it.
 */
@NullMarked
package quarry.meta.simulation.disk;

import org.jspecify.annotations.NullMarked;
