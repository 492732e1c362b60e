/** Copies a namespace at one index into a file, and makes a new cluster's voters from one. */
@NullMarked
package quarry.meta.server.backup;

import org.jspecify.annotations.NullMarked;
