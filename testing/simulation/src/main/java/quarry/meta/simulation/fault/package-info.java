/** What goes wrong in a run, and the operator who changes the cluster meanwhile. */
@NullMarked
package quarry.meta.simulation.fault;

import org.jspecify.annotations.NullMarked;
