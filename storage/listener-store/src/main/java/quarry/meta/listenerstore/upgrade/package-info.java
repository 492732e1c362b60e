/** Reads the runs of releases 0.2.0 and 0.3.0, to convert or rescue them. */
@NullMarked
package quarry.meta.listenerstore.upgrade;

import org.jspecify.annotations.NullMarked;
