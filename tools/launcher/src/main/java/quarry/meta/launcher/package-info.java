/**
 * Runs a cluster on this machine, one process per node, for the {@code up} and {@code demo}
 * commands and for tests. Processes are started by command line, exactly as an operator would.
 */
@NullMarked
package quarry.meta.launcher;

import org.jspecify.annotations.NullMarked;
