/**
 * What clients sent and got back, and what was done to the cluster meanwhile, as a file. The
 * workload writes it and the checkers read it; they share nothing else.
 */
@NullMarked
package quarry.meta.faults.history;

import org.jspecify.annotations.NullMarked;
