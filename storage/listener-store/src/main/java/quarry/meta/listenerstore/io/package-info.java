/** Files and reads, on a real disk or in memory. */
@NullMarked
package quarry.meta.listenerstore.io;

import org.jspecify.annotations.NullMarked;
