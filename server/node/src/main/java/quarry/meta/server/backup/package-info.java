/** Reads a stopped node's folder for a backup, and makes a new cluster's voters from one. */
@NullMarked
package quarry.meta.server.backup;

import org.jspecify.annotations.NullMarked;
