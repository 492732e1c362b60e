/** The byte formats of stored keys, stored records and log payloads. */
@NullMarked
package quarry.meta.namespace.codec;

import org.jspecify.annotations.NullMarked;
