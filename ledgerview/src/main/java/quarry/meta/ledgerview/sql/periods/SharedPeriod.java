package quarry.meta.ledgerview.sql.periods;

import java.math.BigInteger;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * The period in which a database turned from one log to another. If both clusters were running,
 * either's archive holds all of its time, but only a part of its usage.
 */
public final class SharedPeriod {
  private SharedPeriod() {}

  /** Whether the sums from this cluster's archive would leave out another log's part. */
  public static boolean lacksOtherLog(
      Sql sql, StoredPeriod stored, PeriodUsage proved, String clusterId) throws SQLException {
    PeriodTables periods = new PeriodTables(sql);
    ClosedPeriod period = stored.period();
    boolean isOfClosingLog =
        stored.clusterId().equals(clusterId)
            && (period.historyId() == 0 || period.historyId() == proved.period().historyId());
    if (isOfClosingLog && followsOtherLog(sql, periods, stored)) {
      return true;
    }
    // The adopted log may have been measured in it. Release 0.2.0 noted no adoption at all.
    boolean mayBeShared = !isOfClosingLog || period.number() == 1;
    if (!mayBeShared) {
      return false;
    }
    PeriodUsage measured = periods.rows(period);
    return stored.matches(measured) && exceeds(measured.rows(), proved.rows());
  }

  private static boolean followsOtherLog(Sql sql, PeriodTables periods, StoredPeriod stored)
      throws SQLException {
    ClosedPeriod period = stored.period();
    List<Boolean> isPreviousOfOther =
        sql.query(
            "SELECT cluster_id, history_id FROM ledgerview_periods WHERE period = ?",
            row ->
                !row.getString(1).equals(stored.clusterId())
                    || (row.getLong(2) != 0 && row.getLong(2) != period.historyId()),
            period.number() - 1);
    return isPreviousOfOther.isEmpty() ? periods.hasFormerLog() : isPreviousOfOther.getFirst();
  }

  /** What one log has had measured is a lower bound of what its archive proves. */
  private static boolean exceeds(List<ViewRow> measured, List<ViewRow> proved) {
    Map<List<Object>, BigInteger> amounts = new HashMap<>();
    proved.forEach(row -> amounts.put(row.key(), amountOf(row)));
    return measured.stream()
        .anyMatch(
            row -> amountOf(row).compareTo(amounts.getOrDefault(row.key(), BigInteger.ZERO)) > 0);
  }

  private static BigInteger amountOf(ViewRow row) {
    return ViewRow.widen(row.values().getFirst());
  }
}
