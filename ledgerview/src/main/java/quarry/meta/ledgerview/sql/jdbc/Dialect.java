package quarry.meta.ledgerview.sql.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.view.Column;

/** All that differs between the databases. Its {@code toString} names one without its password. */
public interface Dialect {
  /** Connects, for short write transactions. */
  DatabaseLink connectWriter() throws SQLException;

  /** Connects, for transactions that see one snapshot and block no writer. Creates nothing. */
  DatabaseLink connectReader() throws SQLException;

  /**
   * Where the tables with a row per object are kept, with a catalog of their own; null if they are
   * kept here. They write so much that the totals must not share a single writer with them.
   */
  default @Nullable Dialect inventory() {
    return null;
  }

  /** False only if it is known, without connecting, that no writer has created the database. */
  default boolean mayExist() {
    return true;
  }

  /** Whether commits lie beside the database's file, for a writer to move into it. */
  default boolean hasLog() {
    return false;
  }

  /** Whether views gain from a connection each, because they can write at the same time. */
  boolean writesInParallel();

  /** Text types must compare by their UTF-8 bytes. */
  String typeName(Column.Type type);

  String bytesTypeName();

  /** Whether {@link Column.Type#ANY_TEXT} is stored as bytes. */
  boolean storesAnyTextAsBytes();

  /** What follows the columns in {@code CREATE TABLE}, for rows that are updated or are not. */
  String tableOptions(boolean updated);

  /** Statements that keep a column of bytes from being compressed, where that is the default. */
  default List<String> storeUncompressed(String table, String column) {
    return List.of();
  }

  /** Statements that redefine an SQL view, and keep its grants and the views made from it. */
  List<String> replaceView(String name, String query);

  /**
   * An expression for a row that differs after any write to it, even one that changes no value.
   * Null if there is none.
   */
  default @Nullable String rowVersion() {
    return null;
  }

  /** An expression that adds two {@link Column.Type#SUM} values exactly, at any size. */
  String exactSum(String left, String right);

  /** Whether the database's own {@code sum} rounds {@link Column.Type#SUM} values past 64 bits. */
  default boolean roundsLargeSums() {
    return false;
  }

  /** A query for the names of the tables beside Ledgerview's, its own included. */
  String tablesQuery();

  /**
   * A query for each column's name, its type as the first word of {@link #typeName}, and whether it
   * is in the primary key. The parameter is the table's name.
   */
  String columnsQuery();

  /** A query for the text that defines the view, or any text for the table, of a given name. */
  String definitionQuery();

  /** The tables that have no primary key yet, as while a dump is loaded. */
  default List<String> tablesWithoutKeys(Connection connection) throws SQLException {
    return List.of();
  }

  /** Throws if the structure of the database's own files is corrupt, where that can be told. */
  default void requireSoundFile(Connection connection) throws SQLException {}

  /** Whether the database says that what it has stored is corrupt. A failed read is not that. */
  boolean isCorruption(SQLException failure);

  /** Whether the disk is known to have refused a read. However long that lasts, it may recover. */
  default boolean isFailedRead(SQLException failure) {
    return false;
  }

  /** Whether {@code TRUNCATE} gives a table new files, and so rids it of corrupt pages. */
  boolean canTruncate();

  /** Empties a table, and gives it rows. Older snapshots see these or the old ones, never none. */
  void refill(
      Connection connection, String table, List<String> columns, List<@Nullable Object[]> rows)
      throws SQLException;

  /**
   * Replaces a table by one with every row that can be read, which older snapshots see too. Its
   * indexes, grants and SQL views go along. Only if {@link #canTruncate}.
   *
   * @return the name under which the old table is kept; null if no page was corrupt
   */
  default @Nullable String salvage(Connection connection, String table) throws SQLException {
    throw new UnsupportedOperationException();
  }

  /**
   * If the file is corrupt, replaces its content by what can be read, and commits that. The
   * connection must have run no statement since its last commit. Unless {@link #canTruncate}.
   */
  default void rebuildFile(Connection connection, FileMender mender) throws SQLException {
    throw new UnsupportedOperationException();
  }

  /** A query for the database's time, in milliseconds since 1970. */
  String nowQuery();

  /** Statements that create functions for users' queries. */
  default List<String> functions() {
    return List.of();
  }

  /** The part of an {@code INSERT} that yields a {@link #batch}'s rows, the generation first. */
  String batchRows(List<Column> columns);

  /** A condition that picks the rows of {@code table} whose keys are a {@link #batch}'s rows. */
  String batchKeys(String table, List<Column> key);

  /** A condition that picks the rows of a query on the same table, given from its {@code FROM}. */
  String isAmong(String key, String from);

  /** The statement's parameters are those of {@link #batchRows} or {@link #batchKeys}. */
  RowBatch batch(PreparedStatement statement, long generation, List<Column> columns);

  /** How many rows {@link #bind} takes at most. */
  int rowsPerStatement();

  /** Gives a statement the parameters of one part of a {@link #batch}. */
  void bind(
      PreparedStatement statement, long generation, List<Column> columns, List<List<Object>> rows)
      throws SQLException;

  /** The roles that have been granted the right to read a table, as a statement names them. */
  default List<String> readersOf(Connection connection, String table) throws SQLException {
    return List.of();
  }

  /** Why a commit may not outlast a crash, whatever a connection asks for; null if it does. */
  default @Nullable String whyNotDurable(Connection connection) throws SQLException {
    return null;
  }
}
