/**
 * The listeners' storage engine. Changes gather in a write buffer, and sink through up to three
 * levels of immutable sorted runs. Each run covers a key range, and merges into the level below by
 * itself. One manifest names the runs. Reads go through one bounded pool of pages.
 *
 * <p>It starts no thread unless asked to, and reaches files only through {@code io.Folder}, so the
 * simulator runs it as it is.
 */
@NullMarked
package quarry.meta.listenerstore;

import org.jspecify.annotations.NullMarked;
