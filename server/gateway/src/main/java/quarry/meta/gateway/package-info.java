/**
 * The HTTP front ends of a node. They translate to and from the native protocol and hold no state
 * or rules of their own; the server owns event loops, binding and TLS.
 */
@NullMarked
package quarry.meta.gateway;

import org.jspecify.annotations.NullMarked;
