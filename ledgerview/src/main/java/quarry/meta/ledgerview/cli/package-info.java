/** The {@code ledgerview} commands, and the threads and metrics of a running mirror. */
@NullMarked
package quarry.meta.ledgerview.cli;

import org.jspecify.annotations.NullMarked;
