/** The listeners' engine in a data folder. */
@NullMarked
package quarry.meta.storage.runs;

import org.jspecify.annotations.NullMarked;
