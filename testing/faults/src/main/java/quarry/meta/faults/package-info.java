/**
 * The faults command: drives a cluster of real processes, optionally breaks it, and checks what the
 * clients saw.
 */
@NullMarked
package quarry.meta.faults;

import org.jspecify.annotations.NullMarked;
