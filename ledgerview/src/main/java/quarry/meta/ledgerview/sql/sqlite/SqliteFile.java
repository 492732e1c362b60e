package quarry.meta.ledgerview.sql.sqlite;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.Deque;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;

/**
 * Opens an SQLite file. The last connection to close copies the write-ahead log into the file and
 * deletes it, whatever state the disk is in, unless it is read-only. So readers are, and each
 * writer has a reader that outlasts it.
 *
 * @param pageBytes takes effect only when the file is created
 */
record SqliteFile(Path path, int pageBytes, WalRepair.Disk disk) {
  /** How long to wait for another process's write. */
  private static final int BUSY_TIMEOUT_MS = 5000;

  /** Outside the heap. Holds the totals, and the inner pages of a large inventory. */
  private static final int CACHE_KIB = 256 * 1024;

  /**
   * The length at which the write-ahead log is made to start over. Every view waits while its pages
   * are copied, so this bounds their lag. See journal/ledgerview-lag.md.
   */
  private static final int WAL_RESTART_PAGES = 8192;

  /** What it shrinks to after a long reader has made it grow. */
  private static final int WAL_LIMIT_BYTES = 128 << 20;

  boolean mayExist() {
    return !Files.notExists(path);
  }

  boolean hasLog() {
    try {
      return mayExist() && WalRepair.logBytes(path.toRealPath()) > 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  DatabaseLink connectWriter() throws SQLException {
    requireFolder();
    try {
      return connectToStoredLog();
    } catch (LogNotStored e) {
      WalRepair.runAlone(realPath());
      return connectToStoredLog();
    }
  }

  private DatabaseLink connectToStoredLog() throws SQLException {
    if (mayExist()) {
      new ForeignLog(realPath()).remove();
    }
    SQLiteConfig config = config();
    config.setPageSize(pageBytes);
    config.setCacheSize(-CACHE_KIB);
    config.setJournalSizeLimit(WAL_LIMIT_BYTES);
    Deque<Connection> opened = new ArrayDeque<>();
    try {
      Connection writer = connect(config);
      opened.addFirst(writer);
      // Not through the configuration, which might fix the page size before it is set.
      number(writer, "PRAGMA journal_mode = WAL");
      number(writer, "PRAGMA wal_autocheckpoint = 0");
      joinLog(writer);
      Connection keeper = connectReadOnly();
      opened.addLast(keeper);
      joinLog(keeper);
      SQLiteConfig existing = config();
      existing.resetOpenMode(SQLiteOpenMode.CREATE);
      Connection copier = connect(existing);
      opened.addFirst(copier);
      joinLog(copier);

      // SQLite keeps its other files beside the target of a link.
      Path real = realPath();
      // A reader may have been quicker, and these connections would keep its files there.
      new ForeignLog(real).requireNone();

      // The file's own page size, which is that of whoever created it.
      long size = number(writer, "PRAGMA page_size");
      WalCheckpointer checkpointer =
          new WalCheckpointer(real, copier, size, size * WAL_RESTART_PAGES);
      if (!WalRepair.run(writer, checkpointer, real, disk)) {
        throw new LogNotStored();
      }
      BigSum.addTo(writer);
      writer.setAutoCommit(false);
      return new SqliteWriter(path, real, writer, checkpointer, keeper);
    } catch (SQLException e) {
      for (Connection connection : opened) {
        connection.close();
      }
      if (opened.size() == 1 && mayExist()) {
        // The writer had no keeper yet.
        WalRepair.forgetFailedCheckpoint(realPath());
      }
      throw e;
    }
  }

  DatabaseLink connectReader() throws SQLException {
    requireFolder();
    if (!mayExist()) {
      throw new SQLException("no such database; `ledgerview run` creates one");
    }
    return new Reader(connectReadOnly());
  }

  /** A mirror never creates the folder, since it may be on a volume that is not mounted yet. */
  private void requireFolder() throws SQLException {
    Path folder = path.toAbsolutePath().getParent();
    if (folder != null && Files.notExists(folder)) {
      throw new SQLException("its folder does not exist; create it, or mount its volume");
    }
  }

  private Connection connectReadOnly() throws SQLException {
    SQLiteConfig config = config();
    config.setReadOnly(true);
    return connect(config);
  }

  private static SQLiteConfig config() {
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(BUSY_TIMEOUT_MS);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    config.setGetGeneratedKeys(false);
    // The driver already lets only one thread at a time use a connection.
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    return config;
  }

  /** As a URI, so that a question mark in the path is not taken for the start of options. */
  private Connection connect(SQLiteConfig config) throws SQLException {
    return config.createConnection("jdbc:sqlite:" + path.toUri());
  }

  private Path realPath() throws SQLException {
    try {
      return path.toRealPath();
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }

  /** A connection counts as a user of the write-ahead log once it has read. */
  private static void joinLog(Connection connection) throws SQLException {
    number(connection, "SELECT count(*) FROM sqlite_master");
  }

  private static long number(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        var row = statement.executeQuery(query)) {
      row.next();
      return row.getLong(1);
    }
  }

  private static final class LogNotStored extends SQLException {
    private static final long serialVersionUID = 1;

    LogNotStored() {
      super("the disk does not store what is written to the write-ahead log");
    }
  }

  private record Reader(Connection jdbc) implements DatabaseLink {
    @Override
    public void begin() throws SQLException {
      jdbc.setAutoCommit(false);
    }

    @Override
    public void close() throws SQLException {
      jdbc.close();
    }
  }
}
