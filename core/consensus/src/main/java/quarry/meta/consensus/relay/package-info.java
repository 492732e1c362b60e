/**
 * The tree that carries committed entries from the followers to every listener.
 *
 * <p>Each node picks its own parent, as shallow as it can find, and leaves one that is dead, paused
 * or slow. An entry enters a listener's log only when it follows the hash chain and is named as
 * committed, so the shape of the tree affects speed and never safety. The same links carry a
 * directory of all nodes, for discovery, for status, and for choosing the next parent.
 */
@NullMarked
package quarry.meta.consensus.relay;

import org.jspecify.annotations.NullMarked;
