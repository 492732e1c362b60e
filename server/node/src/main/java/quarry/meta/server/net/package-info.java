/** Sockets: the native port, connections from clients, and links between nodes. */
@NullMarked
package quarry.meta.server.net;

import org.jspecify.annotations.NullMarked;
