/**
 * The Java client. Start at {@link quarry.meta.client.QuarryClient}; the calls are on {@link
 * quarry.meta.client.Session} and {@link quarry.meta.client.AsyncSession}. Failures are {@link
 * quarry.meta.client.QuarryException}s. Scans, changes and status come as the protocol's own
 * immutable messages.
 */
@NullMarked
package quarry.meta.client;

import org.jspecify.annotations.NullMarked;
