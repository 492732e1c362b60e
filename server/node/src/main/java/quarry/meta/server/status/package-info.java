/** What a node tells clients and operators about itself and its cluster. */
@NullMarked
package quarry.meta.server.status;

import org.jspecify.annotations.NullMarked;
