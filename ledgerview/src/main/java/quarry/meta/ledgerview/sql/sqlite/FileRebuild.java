package quarry.meta.ledgerview.sql.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteOpenMode;
import org.sqlite.core.DB;
import quarry.meta.files.DurableFiles;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.FileMender;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * Does {@link Dialect#rebuildFile} once. Nothing is mended in place, since a corrupt list of free
 * pages may hand out those of a sound table. The rows go into a draft, whose pages then replace the
 * file's in one ordinary commit. So a crash changes nothing, and other connections carry on.
 */
final class FileRebuild {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");

  /** Fewer than any draft has, so that the first step does not commit. */
  private static final int PAGES_PER_STEP = 4;

  private final SqliteFile file;
  private final Sql live;
  private final FileMender mender;

  FileRebuild(SqliteFile file, Sql live, FileMender mender) {
    this.file = file;
    this.live = live;
    this.mender = mender;
  }

  void run() throws SQLException {
    // A new connection has no page in its cache, and one failed read proves nothing.
    try (DatabaseLink link = file.connectReader()) {
      Sql reader = new Sql(link.jdbc(), live.dialect());
      if (FileDraft.isSound(reader, "main", "1")) {
        return;
      }
      live.connection().setAutoCommit(true);
      try {
        rebuild(reader, file.path().toRealPath());
      } finally {
        live.connection().setAutoCommit(false);
      }
    } catch (IOException e) {
      throw new SQLException("cannot rebuild the corrupt file", e);
    }
  }

  private void rebuild(Sql reader, Path real) throws SQLException, IOException {
    String stamp = live.nowMs() + "-" + ProcessHandle.current().pid();
    Path draftFile = Path.of(real + "-draft-" + stamp);
    Path copy = Path.of(draftFile + "-old");
    Path kept = Path.of(real + "-corrupt-" + stamp);
    boolean keeps = false;
    try {
      long version;
      Set<String> corrupt;
      execute(live, "BEGIN IMMEDIATE");
      try {
        version = versionOf(reader);
        deleteOldDrafts(real);
        try (Connection draft = connect(createLike(real, draftFile))) {
          corrupt =
              new FileDraft(new Sql(draft, live.dialect()), reader, real, copy, mender).fill();
        }
        keeps = !corrupt.stream().allMatch(mender::isDerived);
        if (keeps) {
          new DurableFiles().rename(copy, kept);
        }
      } finally {
        execute(live, "ROLLBACK");
      }
      // A commit that fails may still have happened, so the old pages stay then.
      if (!install(draftFile, live, reader, version)) {
        keeps = false;
        throw new SQLException("the corrupt file was written while it was rebuilt");
      }
      LOG.error(
          "{} was corrupt, and is rebuilt. These tables may have lost rows: {}{}",
          real,
          corrupt,
          keeps ? ". The old file is kept as " + kept : "");
    } finally {
      Files.deleteIfExists(draftFile);
      Files.deleteIfExists(copy);
      Files.deleteIfExists(Path.of(copy + "-journal"));
      if (!keeps) {
        Files.deleteIfExists(kept);
      }
    }
  }

  /** Corrupt ones too. Throws at a failed read. */
  static void copyPages(Sql reader, Path real, Path copy) throws SQLException, IOException {
    check(nativeOf(reader).backup("main", createLike(real, copy).toString(), null));
  }

  /**
   * Returns false, with nothing changed, if the file has left the reader's version. SQLite takes
   * the write lock anew for such a copy, so the version is compared after its first step. The
   * driver cannot cancel a copy, but gives up one whose source is locked.
   */
  static boolean install(Path draftFile, Sql live, Sql reader, long version) throws SQLException {
    try (Connection draft = connect(draftFile)) {
      var guard =
          new DB.ProgressObserver() {
            boolean hasCompared;
            boolean goesOn;
            boolean isDone;

            @Override
            public void progress(int remainingPages, int allPages) {
              isDone = remainingPages == 0;
              if (!hasCompared) {
                hasCompared = true;
                goesOn = isAt(reader, version);
                if (!goesOn) {
                  lock(new Sql(draft, live.dialect()));
                }
              }
            }
          };
      // Its result does not tell of a failure to write.
      nativeOf(live).restore("main", draftFile.toString(), guard, 0, 0, PAGES_PER_STEP);
      if (guard.goesOn && !guard.isDone) {
        throw new SQLException("cannot write the rebuilt file");
      }
      return guard.isDone;
    }
  }

  private static boolean isAt(Sql reader, long version) {
    try {
      return versionOf(reader) == version;
    } catch (SQLException e) {
      return false;
    }
  }

  private static void lock(Sql draft) {
    try {
      execute(draft, "BEGIN EXCLUSIVE");
    } catch (SQLException e) {
      throw new IllegalStateException("nobody else uses the draft", e);
    }
  }

  /** Changes whenever another connection commits. */
  static long versionOf(Sql reader) throws SQLException {
    return pragma(reader, "data_version");
  }

  /** Those that a crash left. The caller must hold the write lock. */
  private static void deleteOldDrafts(Path real) throws IOException {
    for (Path path : DurableFiles.list(real.resolveSibling(""))) {
      if (path.toString()
          .matches(Pattern.quote(real + "-draft-") + "\\d{13}-\\d+(-old(-journal)?)?")) {
        Files.deleteIfExists(path);
      }
    }
  }

  private static Path createLike(Path real, Path copy) throws IOException {
    return Files.createFile(
        copy, PosixFilePermissions.asFileAttribute(Files.getPosixFilePermissions(real)));
  }

  /** A draft need not outlast a crash. */
  private static Connection connect(Path draft) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    config.setSynchronous(SQLiteConfig.SynchronousMode.OFF);
    config.setJournalMode(SQLiteConfig.JournalMode.MEMORY);
    config.setGetGeneratedKeys(false);
    return config.createConnection("jdbc:sqlite:" + draft.toUri());
  }

  private static DB nativeOf(Sql sql) throws SQLException {
    return sql.connection().unwrap(SQLiteConnection.class).getDatabase();
  }

  private static void check(int result) throws SQLException {
    if (result != SQLiteErrorCode.SQLITE_OK.code) {
      throw new SQLException("cannot copy the file: " + SQLiteErrorCode.getErrorCode(result));
    }
  }

  static long pragma(Sql sql, String name) throws SQLException {
    return sql.query("PRAGMA " + name, row -> row.getLong(1)).getFirst();
  }

  static void execute(Sql sql, String text) throws SQLException {
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(text);
    }
  }
}
