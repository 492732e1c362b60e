/** Views of the store, and the two ways to get their pages: waiting and not. */
@NullMarked
package quarry.meta.listenerstore.read;

import org.jspecify.annotations.NullMarked;
