/** The threads that own the single-threaded state machines. */
@NullMarked
package quarry.meta.server.loop;

import org.jspecify.annotations.NullMarked;
