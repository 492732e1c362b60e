/** Stats, listings, scans and pins. Reply bodies are written straight from stored rows. */
@NullMarked
package quarry.meta.namespace.read;

import org.jspecify.annotations.NullMarked;
