/**
 * What a view is, and the four that are built in. A view maps one object to rows and knows nothing
 * of logs, snapshots or databases. Start at {@link quarry.meta.ledgerview.view.View}.
 */
@NullMarked
package quarry.meta.ledgerview.view;

import org.jspecify.annotations.NullMarked;
