/**
 * A client's connection to the native port, without its socket: frames in, replies out, and what
 * each costs the node's budget.
 */
@NullMarked
package quarry.meta.requests.connection;

import org.jspecify.annotations.NullMarked;
