package quarry.meta.ledgerview.sql.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.jdbc.Sql;

class WalCheckpointerTest {
  private static final int RESTART_BYTES = 256 << 10;
  private static final int MAX_ROWS = 50_000;

  @Test
  void theLogStartsOverUnderAWriterThatNeverPausesAndNoRowIsLost(@TempDir Path dir)
      throws SQLException {
    String url = "jdbc:sqlite:" + dir.resolve("a.db");
    try (Connection writer = DriverManager.getConnection(url);
        WalCheckpointer checkpointer =
            new WalCheckpointer(
                dir.resolve("a.db"), DriverManager.getConnection(url), 1024, RESTART_BYTES)) {
      Sql sql = createTable(writer, url);
      long rows = 0;
      int restarts = 0;
      for (long pages = 0; restarts < 3 && rows < MAX_ROWS; rows++) {
        sql.update("INSERT INTO t VALUES (randomblob(10000))");
        checkpointer.afterCommit();
        long now = number(sql, "PRAGMA wal_checkpoint(NOOP)", 2);
        restarts += now >= 0 && now < pages ? 1 : 0;
        pages = now >= 0 ? now : pages;
      }

      assertThat(restarts).isEqualTo(3);
      assertThat(number(sql, "SELECT sum(length(data)) FROM t", 1)).isEqualTo(10_000 * rows);
      assertThat(sql.query("PRAGMA integrity_check", row -> row.getString(1)))
          .containsExactly("ok");
    }
  }

  @Test
  void nothingCountsAsCopiedWhileAnOlderReaderKeepsTheCopyFromItsSync(@TempDir Path dir)
      throws SQLException {
    String url = "jdbc:sqlite:" + dir.resolve("a.db");
    try (Connection writer = DriverManager.getConnection(url);
        Connection reader = DriverManager.getConnection(url);
        WalCheckpointer checkpointer =
            new WalCheckpointer(
                dir.resolve("a.db"), DriverManager.getConnection(url), 1024, RESTART_BYTES)) {
      Sql sql = createTable(writer, url);
      reader.setAutoCommit(false);
      number(new Sql(reader, sql.dialect()), "SELECT count(*) FROM t", 1);
      for (int rows = 0; rows < 50; rows++) {
        sql.update("INSERT INTO t VALUES (randomblob(10000))");
        checkpointer.afterCommit();
      }
      assertThat(number(sql, "PRAGMA wal_checkpoint(NOOP)", 2) * 1024).isGreaterThan(RESTART_BYTES);
      assertThat(number(sql, "PRAGMA wal_checkpoint(NOOP)", 3)).as("pages copied").isZero();

      reader.commit();
      for (int rows = 0; rows < 20; rows++) {
        sql.update("INSERT INTO t VALUES (randomblob(10000))");
        checkpointer.afterCommit();
      }
      assertThat(number(sql, "PRAGMA wal_checkpoint(NOOP)", 2) * 1024).isLessThan(RESTART_BYTES);
    }
  }

  @Test
  void aLogIsCopiedOnceItsReaderHasGoneThoughItGrowsNoMore(@TempDir Path dir) throws SQLException {
    String url = "jdbc:sqlite:" + dir.resolve("a.db");
    try (Connection writer = DriverManager.getConnection(url);
        Connection reader = DriverManager.getConnection(url);
        WalCheckpointer checkpointer =
            new WalCheckpointer(
                dir.resolve("a.db"), DriverManager.getConnection(url), 1024, RESTART_BYTES)) {
      Sql sql = createTable(writer, url);
      reader.setAutoCommit(false);
      number(new Sql(reader, sql.dialect()), "SELECT count(*) FROM t", 1);
      sql.update("INSERT INTO t VALUES (randomblob(" + 2 * RESTART_BYTES + "))");
      checkpointer.afterCommit();
      reader.commit();

      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
      while (number(sql, "PRAGMA wal_checkpoint(NOOP)", 3) == 0 && System.nanoTime() < endNanos) {
        checkpointer.afterCommit();
      }
      assertThat(number(sql, "PRAGMA wal_checkpoint(NOOP)", 3)).as("pages copied").isPositive();
    }
  }

  @Test
  void aReaderHoldsUpTheWriterForLongOnlyOnceTheLogIsLong(@TempDir Path dir) throws SQLException {
    String url = "jdbc:sqlite:" + dir.resolve("a.db");
    AtomicInteger waitedMs = new AtomicInteger();
    LongSupplier pause =
        () -> {
          waitedMs.incrementAndGet();
          return TimeUnit.MILLISECONDS.toNanos(1);
        };
    try (Connection writer = DriverManager.getConnection(url);
        Connection reader = DriverManager.getConnection(url);
        WalCheckpointer checkpointer =
            new WalCheckpointer(
                dir.resolve("a.db"),
                DriverManager.getConnection(url),
                1024,
                RESTART_BYTES,
                pause)) {
      Sql sql = createTable(writer, url);
      reader.setAutoCommit(false);
      number(new Sql(reader, sql.dialect()), "SELECT count(*) FROM t", 1);
      List<Integer> waitsMs = new ArrayList<>();
      for (int rows = 0; rows < 24; rows++) {
        sql.update("INSERT INTO t VALUES (randomblob(" + RESTART_BYTES + "))");
        checkpointer.afterCommit();
        waitsMs.add(waitedMs.getAndSet(0));
      }

      assertThat(waitsMs.subList(0, 14)).containsOnly(0, 5);
      assertThat(waitsMs.subList(14, 24)).contains(250);
    }
  }

  private static Sql createTable(Connection writer, String url) throws SQLException {
    Sql sql = new Sql(writer, Dialects.of(url));
    sql.update("PRAGMA page_size = 1024");
    sql.query("PRAGMA journal_mode = WAL", _ -> true);
    sql.query("PRAGMA wal_autocheckpoint = 0", _ -> true);
    sql.update("CREATE TABLE t (data BLOB)");
    return sql;
  }

  private static long number(Sql sql, String query, int column) throws SQLException {
    return sql.query(query, row -> row.getLong(column)).getFirst();
  }
}
