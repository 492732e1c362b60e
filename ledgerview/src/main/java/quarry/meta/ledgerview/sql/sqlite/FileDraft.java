package quarry.meta.ledgerview.sql.sqlite;

import static java.util.stream.Collectors.joining;
import static quarry.meta.ledgerview.sql.sqlite.FileRebuild.execute;
import static quarry.meta.ledgerview.sql.sqlite.FileRebuild.pragma;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.meta.ledgerview.sql.jdbc.FileMender;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/** Fills an empty file with all that can be read of a corrupt one, for {@link FileRebuild}. */
final class FileDraft {
  private static final int TRIES_IN_COPY = 2;

  /** The counters of {@code AUTOINCREMENT}. SQLite creates it with the first table that has one. */
  private static final String SEQUENCES = "sqlite_sequence";

  private static final String SCHEMA =
      """
      SELECT iif(type = 'table' AND rootpage = 0, 'virtual', type), name, sql FROM sqlite_master
      WHERE sql IS NOT NULL AND name NOT GLOB 'sqlite_*' ORDER BY rowid
      """;

  /** With the row's id, by which users may refer to it, and without generated columns. */
  private static final String COLUMNS =
      """
      SELECT '_rowid_' FROM pragma_table_list(?) WHERE NOT wr
      UNION ALL SELECT name FROM pragma_table_info(?)
      """;

  private record Entry(String type, String name, String statement) {}

  @FunctionalInterface
  private interface Reading {
    boolean succeedsIn(String database) throws SQLException;
  }

  private final Sql draft;
  private final Sql reader;
  private final Path real;
  private final Path copy;
  private final FileMender mender;
  private final Set<String> corrupt = new HashSet<>();
  private boolean hasCopy;

  /** {@code copy} gets the old pages before any row is given up that cannot be made again. */
  FileDraft(Sql draft, Sql reader, Path real, Path copy, FileMender mender) {
    this.draft = draft;
    this.reader = reader;
    this.real = real;
    this.copy = copy;
    this.mender = mender;
  }

  /** Returns the tables that may have lost rows. */
  Set<String> fill() throws SQLException, IOException {
    for (String setting : List.of("page_size", "auto_vacuum", "user_version", "application_id")) {
      execute(draft, "PRAGMA %s = %d".formatted(setting, pragma(reader, setting)));
    }
    execute(draft, "PRAGMA ignore_check_constraints = ON");
    List<Entry> schema =
        reader.query(
            SCHEMA, row -> new Entry(row.getString(1), row.getString(2), row.getString(3)));
    draft.update("ATTACH ? AS old", real.toUri() + "?mode=ro");
    copyTables(schema.stream().filter(entry -> entry.type.equals("table")).toList());
    execute(draft, "DETACH old");
    for (Entry entry : schema) {
      if (entry.type.equals("virtual")) {
        declare(entry);
      } else if (!entry.type.equals("table")) {
        execute(draft, entry.statement);
      }
    }
    mender.settle(draft, corrupt);
    return corrupt;
  }

  private void copyTables(List<Entry> tables) throws SQLException, IOException {
    List<String> unreadable = new ArrayList<>();
    for (Entry table : tables) {
      execute(draft, table.statement);
      if (!read(table.name, database -> isSound(draft, database, quote(table.name)))) {
        corrupt.add(table.name);
      }
      boolean isGivenUp = corrupt.contains(table.name) && mender.isDerived(table.name);
      if (!isGivenUp && !copyRows(table.name, "1")) {
        unreadable.add(table.name);
      }
    }
    if (draft.tables().contains(SEQUENCES)) {
      execute(draft, "DELETE FROM main." + SEQUENCES);
      if (!copyRows(SEQUENCES, "1")) {
        unreadable.add(SEQUENCES);
      }
    }
    corrupt.addAll(unreadable);
    for (String table : unreadable) {
      for (String part : mender.partsOf(draft, table)) {
        copyRows(table, part);
      }
    }
  }

  /** As {@code VACUUM} does. Its rows are in ordinary tables, and its module may be unknown. */
  private void declare(Entry virtual) throws SQLException {
    execute(draft, "PRAGMA writable_schema = ON");
    draft.update(
        "INSERT INTO sqlite_master VALUES ('table', ?, ?, 0, ?)",
        virtual.name,
        virtual.name,
        virtual.statement);
    execute(draft, "PRAGMA writable_schema = RESET");
  }

  /** Returns false, with no row copied, at a corrupt page. */
  private boolean copyRows(String table, String condition) throws SQLException, IOException {
    String columns =
        reader.query(COLUMNS, row -> row.getString(1), table, table).stream()
            .map(FileDraft::quote)
            .collect(joining(", "));
    return read(
        table,
        database -> {
          execute(
              draft,
              "INSERT OR IGNORE INTO main.%1$s (%2$s) SELECT %2$s FROM %3$s.%1$s NOT INDEXED WHERE %4$s"
                  .formatted(quote(table), columns, database, condition));
          return true;
        });
  }

  /**
   * SQLite reports a failed read as corruption, except while it copies pages. So rows that cannot
   * be made again count as lost only if they fail in such a copy too, each time just after the disk
   * has served that copy's schema.
   */
  private boolean read(String table, Reading reading) throws SQLException, IOException {
    boolean isRead = attempt(reading, "old");
    for (int tries = 0; !isRead && !mender.isDerived(table) && tries < TRIES_IN_COPY; tries++) {
      if (!hasCopy) {
        FileRebuild.copyPages(reader, real, copy);
        hasCopy = true;
      }
      draft.update("ATTACH ? AS copied", copy.toUri() + "?mode=ro&immutable=1");
      isRead = attempt(reading, "copied");
      execute(draft, "DETACH copied");
    }
    return isRead;
  }

  private boolean attempt(Reading reading, String database) throws SQLException {
    try {
      return reading.succeedsIn(database);
    } catch (SQLException e) {
      if (!draft.dialect().isCorruption(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Of a table, or with a number of the whole file. */
  static boolean isSound(Sql sql, String database, String scope) throws SQLException {
    try {
      return sql.query(
              "PRAGMA %s.integrity_check(%s)".formatted(database, scope), row -> row.getString(1))
          .equals(List.of("ok"));
    } catch (SQLException e) {
      if (!sql.dialect().isCorruption(e)) {
        throw e;
      }
      return false;
    }
  }

  private static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
