/** Sends reads as callers that do not batch would: one in flight on each of many connections. */
@NullMarked
package quarry.meta.bench.lone;

import org.jspecify.annotations.NullMarked;
