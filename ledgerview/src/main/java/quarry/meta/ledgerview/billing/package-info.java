/**
 * Measures byte-milliseconds by the log's time, and closes billing periods. Like the mirrors of
 * views, it has no threads, clocks or files of its own.
 */
@NullMarked
package quarry.meta.ledgerview.billing;

import org.jspecify.annotations.NullMarked;
