/**
 * Keeps the log's history in a folder, and gives the namespace as it was at any point of it. {@link
 * quarry.meta.archive.Archiver} writes an archive, and {@link quarry.meta.archive.Archive} reads
 * it.
 */
@NullMarked
package quarry.meta.archive;

import org.jspecify.annotations.NullMarked;
