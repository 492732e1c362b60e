/** Applies a node's credentials to its connections, or keeps a node without any on loopback. */
@NullMarked
package quarry.meta.server.access;

import org.jspecify.annotations.NullMarked;
