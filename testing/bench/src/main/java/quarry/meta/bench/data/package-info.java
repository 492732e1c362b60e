/**
 * The benchmark's namespace as pure functions: every bucket, key and record is derived from a
 * number, so the generator knows 50 million keys without storing one.
 */
@NullMarked
package quarry.meta.bench.data;

import org.jspecify.annotations.NullMarked;
