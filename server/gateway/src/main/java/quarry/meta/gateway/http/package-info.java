/**
 * What the front ends share: a connection that answers requests in order, and one request's life on
 * it.
 */
@NullMarked
package quarry.meta.gateway.http;

import org.jspecify.annotations.NullMarked;
