/**
 * The state machine's folder: which RocksDB folder is live, the checkpoints offered to other
 * replicas, and the one being received.
 */
@NullMarked
package quarry.meta.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
