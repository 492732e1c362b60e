/** The ordered key-value store under the namespace, and an implementation in memory. */
@NullMarked
package quarry.meta.namespace.store;

import org.jspecify.annotations.NullMarked;
