/** The namespace's ordered store, on RocksDB. */
@NullMarked
package quarry.meta.storage.rocks;

import org.jspecify.annotations.NullMarked;
