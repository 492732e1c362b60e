package quarry.meta.ledgerview.sql;

import java.math.BigInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.BuiltInViews;
import quarry.meta.protocol.Texts;

/** Passes on a generation of totals, and says at their end if no mirror can have written them. */
final class CheckedRows implements RowCursor {
  private final RowCursor rows;
  private final StoredGeneration stored;
  private final Consumer<String> onDamage;
  private final Checksum checksum;

  /** A user's own view may add up negative amounts. */
  private final boolean mayBeNegative;

  private @Nullable String damage;

  CheckedRows(RowCursor rows, StoredGeneration stored, Consumer<String> onDamage) {
    this.rows = rows;
    this.stored = stored;
    this.onDamage = onDamage;
    this.checksum = new Checksum(stored.generation().index());
    this.mayBeNegative = !BuiltInViews.has(stored.view());
  }

  @Override
  public @Nullable ViewRow next() {
    ViewRow row = rows.next();
    if (row != null) {
      checksum.add(row);
      if (damage == null && !isPossible(row)) {
        damage = "has the impossible row " + Texts.escape(row.cells().toString());
      }
      return row;
    }
    if (damage == null && stored.checksum() != null && stored.checksum() != checksum.value()) {
      damage = "does not match the checksum that was committed with its index";
    }
    if (damage != null) {
      onDamage.accept(stored.view() + " " + damage);
    }
    return null;
  }

  private boolean isPossible(ViewRow row) {
    return row.values().getFirst() instanceof Long objects
        && objects > 0
        && row.values().stream().allMatch(this::isPossible);
  }

  private boolean isPossible(Object amount) {
    return switch (amount) {
      case Long small -> small >= 0 || mayBeNegative;
      case BigInteger large -> large.signum() >= 0 || mayBeNegative;
      default -> false;
    };
  }
}
