/** What operators and their tools read: status, health, metrics and the status page. */
@NullMarked
package quarry.meta.gateway.monitoring;

import org.jspecify.annotations.NullMarked;
