package quarry.meta.ledgerview.sql.periods;

import java.sql.ResultSet;
import java.sql.SQLException;
import quarry.meta.ledgerview.billing.ClockCheck;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/** The {@link ClockCheck}s, which outlast the mirror that made them. Of format 5. */
public final class ClockCheckTable {
  public static final String NAME = "ledgerview_clock_checks";
  static final String SELECT = "SELECT from_ms, clock_ms, right_ms FROM " + NAME;

  /** A dump of an earlier format that is put back leaves the table behind. Its rows stay true. */
  public static final String CREATE =
      """
      CREATE TABLE IF NOT EXISTS ledgerview_clock_checks (
        from_ms {number} NOT NULL, clock_ms {number} PRIMARY KEY, right_ms {number} NOT NULL)
      """;

  private ClockCheckTable() {}

  public static void add(Sql sql, ClockCheck check) throws SQLException {
    MeterRow.lock(sql);
    sql.update(
        "INSERT INTO ledgerview_clock_checks VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
        check.fromMs(),
        check.clockMs(),
        check.rightMs());
  }

  static ClockCheck read(ResultSet row) throws SQLException {
    return new ClockCheck(row.getLong(1), row.getLong(2), row.getLong(3));
  }
}
