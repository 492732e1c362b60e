/** What a leader does, while it serves, to bring the data of earlier releases up to date. */
@NullMarked
package quarry.meta.namespace.upgrade;

import org.jspecify.annotations.NullMarked;
