/** The parts that both engines' write buffers are made of. */
@NullMarked
package quarry.meta.namespace.store.buffer;

import org.jspecify.annotations.NullMarked;
