/**
 * Runs dispatchers on Netty event loops, with real sockets and the real clock. Not part of the
 * client's supported API.
 */
@NullMarked
package quarry.meta.client.transport;

import org.jspecify.annotations.NullMarked;
