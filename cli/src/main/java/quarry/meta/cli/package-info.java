/**
 * The {@code quarry-meta} command: {@link quarry.meta.cli.Main} and one class for each subcommand.
 * Results go to standard output; errors and progress go to standard error.
 */
@NullMarked
package quarry.meta.cli;

import org.jspecify.annotations.NullMarked;
