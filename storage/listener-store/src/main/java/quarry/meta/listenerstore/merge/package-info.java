/** The background work: what to merge next, and merging it in small steps. */
@NullMarked
package quarry.meta.listenerstore.merge;

import org.jspecify.annotations.NullMarked;
