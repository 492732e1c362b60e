/** The cluster's users: the production client and mirror, and callers that pick nodes by hand. */
@NullMarked
package quarry.meta.simulation.load;

import org.jspecify.annotations.NullMarked;
