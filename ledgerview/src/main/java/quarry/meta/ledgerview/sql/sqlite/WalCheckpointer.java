package quarry.meta.ledgerview.sql.sqlite;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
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

  /**
   * The same while the log is short. Every view waits too, and most readers, such as Ledgerview's
   * own audits, end long before the log's length matters.
   */
  private static final Duration SHORT_PATIENCE = Duration.ofMillis(5);

  /** The log is short up to this many times the length at which it starts over. */
  private static final int SHORT_FACTOR = 16;

  private static final Duration PAUSE = Duration.ofMillis(1);

  /** Each try looks at the whole log, so the next comes after this many times its length. */
  private static final int REST_FACTOR = 10;

  private static final int LOG_HEADER_BYTES = 32;
  private static final int FRAME_HEADER_BYTES = 24;

  private final Path file;
  private final Connection connection;
  private final long pageBytes;
  private final long restartPages;
  private final LongSupplier pause;

  /** The size of the log at which to wait for readers next. A reader may stay for hours. */
  private long duePages;

  /** Until then, tries that do not wait find a reader's rests. */
  private long nextTryNanos = System.nanoTime();

  /**
   * Takes over a connection of its own. Past {@code restartBytes}, the log is made to start over.
   */
  WalCheckpointer(Path file, Connection connection, long pageBytes, long restartBytes) {
    this(file, connection, pageBytes, restartBytes, WalCheckpointer::pause);
  }

  /**
   * @param pause waits a moment for a reader, and returns the nanoseconds that it took
   */
  WalCheckpointer(
      Path file, Connection connection, long pageBytes, long restartBytes, LongSupplier pause) {
    this.pause = pause;
    this.file = file;
    this.connection = connection;
    this.pageBytes = pageBytes;
    this.restartPages = restartBytes / pageBytes;
    this.duePages = restartPages;
  }

  void afterCommit() throws SQLException {
    long pages = pragma("NOOP", "log");
    if (pages < restartPages) {
      duePages = restartPages;
    } else if (pages >= duePages) {
      Duration patience = pages < SHORT_FACTOR * restartPages ? SHORT_PATIENCE : PATIENCE;
      duePages = copyAll("RESTART", patience) ? restartPages : pages + pages / 4;
    } else if (System.nanoTime() - nextTryNanos >= 0) {
      long start = System.nanoTime();
      boolean copied = copyAll("RESTART", Duration.ZERO);
      nextTryNanos = copied ? start : start + REST_FACTOR * (System.nanoTime() - start);
    }
  }

  /**
   * How much of the log readers may use. A commit whose sync failed lies beyond that, until the
   * index is built again.
   */
  long committedBytes() throws SQLException {
    long frames = pragma("NOOP", "log");
    if (frames < 0) {
      throw new SQLException("cannot read the length of the log of " + file);
    }
    return frames == 0 ? 0 : LOG_HEADER_BYTES + frames * (FRAME_HEADER_BYTES + pageBytes);
  }

  /** Returns false if a reader or another writer is in the way. */
  boolean emptyLog() throws SQLException {
    return copyAll("TRUNCATE", PATIENCE);
  }

  private boolean copyAll(String mode, Duration patience) throws SQLException {
    BusyHandler.setHandler(connection, new WaitOrInterrupt(connection, patience));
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

  private static long pause() {
    long start = System.nanoTime();
    LockSupport.parkNanos(PAUSE.toNanos());
    return System.nanoTime() - start;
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
  private final class WaitOrInterrupt extends BusyHandler {
    private final DB database;
    private final Duration patience;
    private long waitedNanos;

    WaitOrInterrupt(Connection connection, Duration patience) throws SQLException {
      this.patience = patience;
      this.database = connection.unwrap(SQLiteConnection.class).getDatabase();
    }

    @Override
    protected int callback(int earlierCalls) throws SQLException {
      if (waitedNanos >= patience.toNanos()) {
        database.interrupt();
        return 0;
      }
      waitedNanos += pause.getAsLong();
      return 1;
    }
  }
}
