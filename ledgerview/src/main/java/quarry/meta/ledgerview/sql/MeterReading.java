package quarry.meta.ledgerview.sql;

import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.PeriodStore.Stored;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.MeterPages;
import quarry.meta.ledgerview.sql.periods.MeterRow;
import quarry.meta.ledgerview.sql.periods.PeriodTables;

/**
 * The meter's row and pages at one moment. The pages are read before the lock is taken. They are a
 * large reply, and behind a pooler no time-out ends the transaction of a process that is paused
 * while it arrives.
 */
record MeterReading(MeterRow row, MeterPages pages, Stored stored) {
  /** From a snapshot. Null if the meter has no row. */
  static @Nullable MeterReading unlocked(WriterConnection writer, MeterPages pages) {
    try (DatabaseLink link = writer.dialect().connectReader()) {
      link.begin();
      Sql sql = new Sql(link.jdbc(), writer.dialect());
      MeterRow row = MeterRow.read(sql);
      return row == null ? null : read(sql, row, pages);
    } catch (SQLException e) {
      throw writer.mended(new DatabaseException(writer.dialect(), e));
    }
  }

  /** Locks the meter, and reads it again only if it has been written since it was read ahead. */
  static MeterReading locked(Sql sql, @Nullable MeterReading ahead, MeterPages pages)
      throws SQLException {
    MeterRow row = MeterRow.lock(sql);
    return ahead != null
            && ahead.row.version().equals(row.version())
            && ahead.row.checksum() == row.checksum()
        ? ahead
        : read(sql, row, pages);
  }

  private static MeterReading read(Sql sql, MeterRow row, MeterPages pages) throws SQLException {
    Map<Integer, ByteString> accounts = pages.read(sql);
    return new MeterReading(row, pages, stored(sql, row, accounts, !row.isWhole(pages.checksum())));
  }

  static Stored stored(Sql sql, MeterRow row, Map<Integer, ByteString> accounts, boolean damaged)
      throws SQLException {
    return new Stored(
        row.version(),
        row.history(),
        row.state(),
        row.lastEntryMs(),
        accounts,
        new PeriodTables(sql).closedCount(),
        damaged);
  }
}
