/** A node: it gives the pure state machines their threads, sockets and disks. */
@NullMarked
package quarry.meta.server;

import org.jspecify.annotations.NullMarked;
