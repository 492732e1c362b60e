/** The JSON API: strict reading of requests, and writing of replies. */
@NullMarked
package quarry.meta.gateway.json;

import org.jspecify.annotations.NullMarked;
