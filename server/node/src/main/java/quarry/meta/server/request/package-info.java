/** The handlers behind every front end: admission, reads, writes and the change stream. */
@NullMarked
package quarry.meta.server.request;

import org.jspecify.annotations.NullMarked;
