/**
 * What a running mirror has around its state machines: the client, threads, log lines and metrics.
 */
@NullMarked
package quarry.meta.ledgerview.host;

import org.jspecify.annotations.NullMarked;
