/**
 * Measurements: recorded from many threads, saved as a file, merged across machines, and printed.
 */
@NullMarked
package quarry.meta.bench.report;

import org.jspecify.annotations.NullMarked;
