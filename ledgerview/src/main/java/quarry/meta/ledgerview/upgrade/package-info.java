/** Judges what releases before 0.5.0 left in a database or a log, and did not record. */
@NullMarked
package quarry.meta.ledgerview.upgrade;

import org.jspecify.annotations.NullMarked;
