/** An object store that speaks S3, with its records in quarry-meta and its blobs in a folder. */
@NullMarked
package example.store;

import org.jspecify.annotations.NullMarked;
