/** The backup file: a namespace at one index, written in parallel and checked against the log. */
@NullMarked
package quarry.meta.backup;

import org.jspecify.annotations.NullMarked;
