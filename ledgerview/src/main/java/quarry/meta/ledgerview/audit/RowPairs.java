package quarry.meta.ledgerview.audit;

import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewRow;

/** The full outer join of two cursors, by key. */
final class RowPairs {
  /** The rows with one key. At least one is present. */
  record Pair(@Nullable ViewRow left, @Nullable ViewRow right) {}

  private final RowCursor lefts;
  private final RowCursor rights;
  private @Nullable ViewRow left;
  private @Nullable ViewRow right;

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
    int order =
        left == null ? 1 : right == null ? -1 : ViewRow.compareKeys(left.key(), right.key());
    Pair pair = new Pair(order <= 0 ? left : null, order >= 0 ? right : null);
    left = order <= 0 ? lefts.next() : left;
    right = order >= 0 ? rights.next() : right;
    return pair;
  }
}
