package quarry.meta.ledgerview.sql;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Copies SQLite's write-ahead log into the database on a second thread, while the writer goes on.
 * The log can start over only when all of it has been copied, so now and then the writer waits for
 * the last few pages. Called by whichever thread has the writer's turn.
 */
final class WalCheckpointer implements AutoCloseable {

  /** Each pass leaves less than the last, unless the disk cannot keep up. */
  private static final int MAX_CLOSING_PASSES = 3;

  private record Log(long bytes, long uncopiedBytes) {}

  private final Path file;
  private final Connection connection;

  private final long pageBytes;
  private final long restartBytes;

  /** Totals rewrite the same pages all the time, and a long pass copies each only once. */
  private final long passBytes;

  /** So little that the writer may as well wait for it. */
  private final long lastPassBytes;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("checkpoint").daemon().factory());
  private Future<?> pass = CompletableFuture.completedFuture(true);
  private int closingPasses;

  /**
   * Takes over a connection of its own. Past {@code restartBytes}, the log is made to start over.
   */
  WalCheckpointer(Path file, Connection connection, long pageBytes, long restartBytes) {
    this.file = file;
    this.connection = connection;
    this.pageBytes = pageBytes;
    this.restartBytes = restartBytes;
    this.passBytes = restartBytes / 4;
    this.lastPassBytes = restartBytes / 64;
  }

  void afterCommit() throws SQLException {
    if (!pass.isDone()) {
      return;
    }
    if (pass.state() == Future.State.FAILED) {
      throw new SQLException("a checkpoint failed: " + pass.exceptionNow(), pass.exceptionNow());
    }
    Log log = checkpoint("NOOP");
    boolean closing = log.bytes >= restartBytes;
    if (closing && (log.uncopiedBytes <= lastPassBytes || ++closingPasses > MAX_CLOSING_PASSES)) {
      closingPasses = 0;
      checkpoint("PASSIVE");
    } else if (closing || log.uncopiedBytes >= passBytes) {
      pass = thread.submit(() -> checkpoint("PASSIVE"));
    }
  }

  private Log checkpoint(String mode) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("PRAGMA wal_checkpoint(" + mode + ")")) {
      row.next();
      long pages = row.getLong("log");
      return new Log(pages * pageBytes, (pages - row.getLong("checkpointed")) * pageBytes);
    } catch (SQLException e) {
      WalRepair.forgetFailedCheckpoint(file);
      throw e;
    }
  }

  /**
   * Empties the log unless a reader needs it, so that the database's file is whole by itself. A log
   * that is left behind would be applied to any file that takes the database's name.
   */
  @Override
  public void close() throws SQLException {
    thread.close();
    try (connection;
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA busy_timeout = 0");
      checkpoint("TRUNCATE");
    } finally {
      // Closing the last connection makes a checkpoint too, and does not say if that fails.
      WalRepair.forgetFailedCheckpoint(file);
    }
  }

  /** Another connection must be open, or SQLite makes one all the same. */
  void closeWithoutCheckpoint() throws SQLException {
    thread.close();
    connection.close();
  }
}
