package quarry.meta.ledgerview.mirror;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Rows in the order of {@link ViewRow#compareKeys}. */
@FunctionalInterface
public interface RowCursor {
  /** Returns null at the end, and must not be called after that. */
  @Nullable ViewRow next();

  static RowCursor of(Iterator<ViewRow> rows) {
    return () -> rows.hasNext() ? rows.next() : null;
  }
}
