/**
 * A copy of every bucket and object in memory outside the heap, for replicas that have the room. It
 * is a B+-tree of small pages, which answers in a handful of cache misses where the store needs
 * dozens. It is derived from the store and never saved. While it is being filled, readers turn to
 * the store for the ranges that are missing.
 *
 * <p>The apply thread changes pages in place, and first stamps each with a new generation. A reader
 * belongs to one generation. It reads a page and then checks the stamp: if that is newer, it turns
 * to the store's snapshot. So readers take no locks, old pages are never kept, and a long-lived
 * view holds nothing back.
 */
@NullMarked
package quarry.meta.namespace.resident;

import org.jspecify.annotations.NullMarked;
