/**
 * Exact caches. Each answer is the one that the store would give at the index the reader names. The
 * apply thread tells a cache of every change before it publishes the index of that change.
 */
@NullMarked
package quarry.meta.namespace.cache;

import org.jspecify.annotations.NullMarked;
