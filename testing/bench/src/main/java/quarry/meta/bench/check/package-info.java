/**
 * Decides whether an answer is right: at least as new as every write acknowledged before it was
 * asked for, and exactly what the log held at the index it names.
 */
@NullMarked
package quarry.meta.bench.check;

import org.jspecify.annotations.NullMarked;
