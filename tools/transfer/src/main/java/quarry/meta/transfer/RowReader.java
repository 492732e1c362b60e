package quarry.meta.transfer;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of one file, in order. An {@link IOException} means that the rest cannot be read. */
interface RowReader {
  /** Returns the next row that is not blank, or null at the end. */
  @Nullable ImportRow next() throws IOException, BadRow;

  /** The line on which the latest row began, from 1. */
  long line();

  /** Whether the file, which has been read to its end, says itself that nothing more follows. */
  default boolean hasLastLine() {
    return false;
  }
}
