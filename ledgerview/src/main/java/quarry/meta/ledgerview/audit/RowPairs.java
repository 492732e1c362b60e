package quarry.meta.ledgerview.audit;

import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.RowCursor;

/** The full outer join of two cursors, by key. */
final class RowPairs {
  /** The rows with one key. At least one is present. */
  record Pair(@Nullable Row left, @Nullable Row right) {}

  private final RowCursor lefts;
  private final RowCursor rights;
  private @Nullable Row left;
  private @Nullable Row right;

  RowPairs(RowCursor lefts, RowCursor rights) {
    this.lefts = lefts;
    this.rights = rights;
    this.left = lefts.next();
    this.right = rights.next();
  }

  /** Returns null at the end. */
  @Nullable Pair next() {
    if (left == null && right == null) {
      return null;
    }
    int order = left == null ? 1 : right == null ? -1 : Row.compareKeys(left.key(), right.key());
    Pair pair = new Pair(order <= 0 ? left : null, order >= 0 ? right : null);
    left = order <= 0 ? lefts.next() : left;
    right = order >= 0 ? rights.next() : right;
    return pair;
  }
}
