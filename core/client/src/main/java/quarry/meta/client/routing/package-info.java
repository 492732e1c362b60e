/**
 * Where each call goes, when it is tried again, and what the caller is told. Plain state machines
 * with no threads, sockets or clock of their own: {@link quarry.meta.client.routing.Dispatcher}
 * runs on a Netty event loop in the client, and unchanged in the simulator. Not part of the
 * client's supported API.
 */
@NullMarked
package quarry.meta.client.routing;

import org.jspecify.annotations.NullMarked;
