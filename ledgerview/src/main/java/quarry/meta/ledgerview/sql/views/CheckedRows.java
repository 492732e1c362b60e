package quarry.meta.ledgerview.sql.views;

import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.jdbc.Cells;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.view.BuiltInViews;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.protocol.Texts;

/** Passes on a generation's rows, and says at their end if no mirror can have written them. */
public final class CheckedRows implements RowCursor {
  private static final int FETCH_ROWS = 10_000;

  private final RowCursor rows;
  private final StoredGeneration stored;
  private final Consumer<String> onDamage;
  private final Checksum checksum;
  private final boolean isTotals;
  private final boolean countsUploads;

  /** A user's own view may add up negative amounts. */
  private final boolean mayBeNegative;

  private @Nullable String damage;

  /** Streams a query's results, for as long as the transaction lasts. */
  public static CheckedRows read(
      Sql sql, String query, Table table, StoredGeneration stored, Consumer<String> onDamage)
      throws SQLException {
    Statement statement = sql.connection().createStatement();
    statement.setFetchSize(FETCH_ROWS);
    ResultSet results = statement.executeQuery(query);
    Cells cells = new Cells(sql.dialect());
    RowCursor rows =
        () -> {
          try {
            return results.next() ? cells.read(results, table) : null;
          } catch (SQLException e) {
            throw new DatabaseException(sql.dialect(), e);
          }
        };
    return new CheckedRows(rows, table, stored, onDamage);
  }

  private CheckedRows(
      RowCursor rows, Table table, StoredGeneration stored, Consumer<String> onDamage) {
    this.isTotals = table.kind() == Table.Kind.TOTALS;
    // Only releases that knew no uploads stored no checksum.
    this.countsUploads = table.countsUploads() && stored.checksum() != null;
    this.rows = rows;
    this.stored = stored;
    this.onDamage = onDamage;
    this.checksum = new Checksum(stored.generation().index());
    this.mayBeNegative = !BuiltInViews.has(stored.view());
  }

  @Override
  public @Nullable ViewRow next() {
    ViewRow row = rows.next();
    if (row != null && !isTotals) {
      checksum.addObject(row, 1);
      return row;
    } else if (row != null) {
      checksum.add(row);
      if (damage == null && !isPossible(row)) {
        damage = "has the impossible row " + Texts.escape(row.cells().toString());
      }
      return row;
    }
    if (damage == null && stored.checksum() != null && !checksum.matches(stored.checksum())) {
      damage = "does not match the checksum that was committed with its index";
    }
    if (damage == null && stored.damaged()) {
      damage = "has been found damaged";
    }
    if (damage != null) {
      onDamage.accept(stored.view() + " " + damage);
    }
    return null;
  }

  /** Of the rows that have been read. */
  Checksum checksum() {
    return checksum;
  }

  private boolean isPossible(ViewRow row) {
    return row.values().getFirst() instanceof Long objects
        && (objects > 0 || (countsUploads && !row.values().getLast().equals(0L)))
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
