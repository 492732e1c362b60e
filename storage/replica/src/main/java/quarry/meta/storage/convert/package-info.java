/** Turns a RocksDB store into a listener's runs, in little more room than one of them takes. */
@NullMarked
package quarry.meta.storage.convert;

import org.jspecify.annotations.NullMarked;
