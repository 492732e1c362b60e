/**
 * The listeners' storage engine. Changes gather in a write buffer, and sink through up to eight
 * levels of immutable sorted runs. Each run covers a key range, and each range is merged at its own
 * pace. One manifest names the runs. Reads go through one bounded pool of pages.
 *
 * <p>It starts no thread unless asked to, and reaches files only through {@code io.Folder}, so the
 * simulator runs it as it is.
 */
@NullMarked
package quarry.meta.listenerstore;

import org.jspecify.annotations.NullMarked;
