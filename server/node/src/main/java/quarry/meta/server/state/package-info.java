/** The namespace as a running node holds it: applied to, read, replaced and audited. */
@NullMarked
package quarry.meta.server.state;

import org.jspecify.annotations.NullMarked;
