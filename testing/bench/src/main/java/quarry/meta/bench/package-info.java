/**
 * The load generator and its commands. It loads a derived namespace, drives open-loop traffic
 * through the public client, checks every answer, and reports latency from the moment each request
 * was due.
 */
@NullMarked
package quarry.meta.bench;

import org.jspecify.annotations.NullMarked;
