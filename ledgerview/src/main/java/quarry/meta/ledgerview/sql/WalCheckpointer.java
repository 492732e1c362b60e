package quarry.meta.ledgerview.sql;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.sqlite.BusyHandler;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.core.DB;

/**
 * Copies SQLite's write-ahead log into the database: all of it, or nothing. SQLite syncs only a
 * copy that reaches the log's end. One that a commit overtakes or a reader holds back still counts
 * as made, so a sync that fails later would lose its pages for good. Called by whichever thread has
 * the writer's turn.
 */
final class WalCheckpointer implements AutoCloseable {
  /** How long the writer waits for readers and other writers to end their transactions. */
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private static final Duration PAUSE = Duration.ofMillis(1);

  private final Path file;
  private final Connection connection;
  private final long restartPages;

  /** The size of the log at which to try next. */
  private long duePages;

  /**
   * Takes over a connection of its own. Past {@code restartBytes}, the log is made to start over.
   */
  WalCheckpointer(Path file, Connection connection, long pageBytes, long restartBytes) {
    this.file = file;
    this.connection = connection;
    this.restartPages = restartBytes / pageBytes;
    this.duePages = restartPages;
  }

  void afterCommit() throws SQLException {
    long pages = pragma("NOOP", "log");
    if (pages < restartPages) {
      duePages = restartPages;
    } else if (pages >= duePages) {
      // Each try costs a wait and a look at the whole log, and a reader may stay for hours.
      duePages = copyAll("RESTART") ? restartPages : pages + pages / 4;
    }
  }

  /** Returns false if a reader or another writer is in the way. */
  boolean emptyLog() throws SQLException {
    return copyAll("TRUNCATE");
  }

  private boolean copyAll(String mode) throws SQLException {
    BusyHandler.setHandler(connection, new WaitOrInterrupt(connection));
    try {
      return pragma(mode, "busy") == 0;
    } catch (SQLException e) {
      if (e.getErrorCode() == SQLiteErrorCode.SQLITE_INTERRUPT.code) {
        return false;
      }
      WalRepair.forgetFailedCheckpoint(file);
      throw e;
    }
  }

  private long pragma(String mode, String column) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("PRAGMA wal_checkpoint(" + mode + ")")) {
      row.next();
      return row.getLong(column);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /**
   * When it gives up on a lock, SQLite goes on to copy what it can without it. An interruption
   * stops that before the first page.
   */
  private static final class WaitOrInterrupt extends BusyHandler {
    private final DB database;
    private long waitedNanos;

    WaitOrInterrupt(Connection connection) throws SQLException {
      database = connection.unwrap(SQLiteConnection.class).getDatabase();
    }

    @Override
    protected int callback(int earlierCalls) throws SQLException {
      if (waitedNanos >= PATIENCE.toNanos()) {
        database.interrupt();
        return 0;
      }
      long start = System.nanoTime();
      LockSupport.parkNanos(PAUSE.toNanos());
      waitedNanos += System.nanoTime() - start;
      return 1;
    }
  }
}
