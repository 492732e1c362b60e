/**
 * The replicated log as append-only, checksummed segment files. A record is never overwritten: a
 * truncation, a reset and a restart each begin a new segment that says where the log continues.
 */
@NullMarked
package quarry.meta.storage.log;

import org.jspecify.annotations.NullMarked;
