/** Writes files and folders so that they outlast a power cut, and a crash never tears them. */
@NullMarked
package quarry.meta.files;

import org.jspecify.annotations.NullMarked;
