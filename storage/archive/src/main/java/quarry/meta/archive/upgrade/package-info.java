/** Judges what earlier releases have archived. Nothing here is needed for a new archive. */
@NullMarked
package quarry.meta.archive.upgrade;

import org.jspecify.annotations.NullMarked;
