/** A replica's applied state: how payloads change it, and how readers get a consistent view. */
@NullMarked
package quarry.meta.namespace.state;

import org.jspecify.annotations.NullMarked;
