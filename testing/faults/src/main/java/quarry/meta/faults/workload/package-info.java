/**
 * Concurrent clients that use only the public interfaces and their own buckets, and record every
 * call.
 */
@NullMarked
package quarry.meta.faults.workload;

import org.jspecify.annotations.NullMarked;
