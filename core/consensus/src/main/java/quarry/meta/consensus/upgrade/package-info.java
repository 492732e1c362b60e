/** What a voter needs only to elect a log that an old release left. */
@NullMarked
package quarry.meta.consensus.upgrade;

import org.jspecify.annotations.NullMarked;
