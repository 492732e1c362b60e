/** Changes that are not on disk yet. */
@NullMarked
package quarry.meta.listenerstore.buffer;

import org.jspecify.annotations.NullMarked;
