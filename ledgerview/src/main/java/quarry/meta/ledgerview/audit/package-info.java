/**
 * Reads the views while a mirror writes them: cuts at one index, exports, and verification against
 * a snapshot.
 */
@NullMarked
package quarry.meta.ledgerview.audit;

import org.jspecify.annotations.NullMarked;
