/**
 * What callers may hold of a node's memory and descriptors, on all of its ports together. These are
 * state machines: the host brings the threads, the sockets and the ticks.
 */
@NullMarked
package quarry.meta.protocol.budget;

import org.jspecify.annotations.NullMarked;
