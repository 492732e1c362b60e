/** What clients and nodes agree on: the wire format, its limits, and the handler behind it. */
@NullMarked
package quarry.meta.protocol;

import org.jspecify.annotations.NullMarked;
