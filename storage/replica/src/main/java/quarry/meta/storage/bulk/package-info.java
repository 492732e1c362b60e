/** Builds the stores of a new cluster from sorted rows, without the write path. */
@NullMarked
package quarry.meta.storage.bulk;

import org.jspecify.annotations.NullMarked;
