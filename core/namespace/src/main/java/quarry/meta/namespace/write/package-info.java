/** How the leader decides writes against applied state and its own pending entries. */
@NullMarked
package quarry.meta.namespace.write;

import org.jspecify.annotations.NullMarked;
