/** How a listener asks the store for the reads that the proxy has left to it. */
@NullMarked
package quarry.meta.gateway.forward;

import org.jspecify.annotations.NullMarked;
