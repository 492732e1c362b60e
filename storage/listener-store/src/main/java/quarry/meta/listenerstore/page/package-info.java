/** Pages: their layout, and the pool that keeps them in memory. */
@NullMarked
package quarry.meta.listenerstore.page;

import org.jspecify.annotations.NullMarked;
