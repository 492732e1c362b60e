/**
 * Catch-up, for a replica whose log starts after its state ends.
 *
 * <p>Such a replica has already restarted its log at a committed entry, and spools the entries
 * after it like any listener. Any checkpoint that includes that entry then joins state and log
 * again. So one checkpoint is enough however long it takes to copy, and no source holds its log
 * back for a receiver.
 */
@NullMarked
package quarry.meta.consensus.catchup;

import org.jspecify.annotations.NullMarked;
