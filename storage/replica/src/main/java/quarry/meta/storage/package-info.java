/**
 * A replica on disk. {@link quarry.meta.storage.ReplicaStorage} opens a data folder and provides
 * the log, voter state and checkpoints that consensus needs, and the store under the namespace.
 */
@NullMarked
package quarry.meta.storage;

import org.jspecify.annotations.NullMarked;
