/**
 * Finds single rows in RocksDB's table files without calling RocksDB, whose binding holds a thread
 * for each read of the disk. RocksDB writes the files, and answers whatever is in doubt here, so it
 * also reports all damage. The measurements are in journal/old-records.md.
 */
@NullMarked
package quarry.meta.storage.rocks.lookup;

import org.jspecify.annotations.NullMarked;
