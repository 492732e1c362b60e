package quarry.meta.ledgerview.sql.periods;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * Guards the small tables that say why a period is not exact, where a missing row would mean that
 * all is well. Three tables hold their rows, a copy and a checksum, and nothing is believed unless
 * two of those agree. A transaction calls {@link #mend} before it reads or writes these tables, and
 * {@link #seal} after it has written them.
 */
public final class Evidence {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");

  public static final String COPY = "ledgerview_evidence";

  public static final List<String> TABLES =
      List.of(
          BillingSchema.DOUBTS,
          BillingSchema.RESETS,
          "ledgerview_time_jumps",
          "ledgerview_adoptions",
          "ledgerview_former_logs");

  /** Of format 5. A dump of an earlier format that is put back leaves the table behind. */
  public static final String CREATE_COPY =
      "CREATE TABLE IF NOT EXISTS " + COPY + " (one {number} PRIMARY KEY, content {text} NOT NULL)";

  public static final String ADD_CHECKSUM =
      "ALTER TABLE ledgerview_meter ADD evidence_checksum {number} NOT NULL DEFAULT -1";

  private static final String NULL = "null";
  private static final String TEXT_MARK = "'";

  /** The lists are empty if their row is lost. */
  private record Found(String rows, List<String> copy, List<Long> checksum) {
    boolean isUnanimous() {
      return copy.contains(rows) && fitsChecksum(rows);
    }

    boolean vouchesForRows() {
      return copy.contains(rows) || fitsChecksum(rows);
    }

    boolean fitsChecksum(String content) {
      return checksum.contains(checksumOf(content));
    }
  }

  private final Sql sql;

  public Evidence(Sql sql) {
    this.sql = sql;
  }

  /** Whether the tables are as they were last sealed. It writes nothing. */
  public boolean isWhole() throws SQLException {
    return find().vouchesForRows();
  }

  /** For a reader: throws unless the tables are whole, and says what to do. */
  public void requireWhole() throws SQLException {
    Found found = find();
    if (!found.vouchesForRows()) {
      throw new IllegalStateException(
          ("%s has lost or changed rows in %s; `ledgerview run` or `ledgerview repair` puts them"
                  + " back")
              .formatted(sql.dialect(), String.join(", ", damagedTables(found))));
    }
  }

  /** Puts right whichever of the three differs from the others. Throws if no two agree. */
  public void mend() throws SQLException {
    if (!find().isUnanimous()) {
      lockAndMend();
    }
  }

  /** The same, and leaves the caller with the lock on {@link MeterRow}, if that row exists. */
  public void lockAndMend() throws SQLException {
    sql.update("UPDATE ledgerview_meter SET writes = writes");
    Found found = find();
    if (!found.vouchesForRows()) {
      for (String table : damagedTables(found)) {
        LOG.error("{} has lost or changed rows, and is put back from its copy", table);
        restore(table, soundCopy(found));
      }
      requireWhole();
    }
    if (found.vouchesForRows() && !found.copy.contains(found.rows)) {
      empty(COPY);
    }
    if (!found.isUnanimous()) {
      seal();
    }
  }

  /** Takes the tables' rows for the truth. The caller must hold the lock on {@link MeterRow}. */
  public void seal() throws SQLException {
    String rows = rows();
    sql.update(
        """
        INSERT INTO ledgerview_evidence AS stored VALUES (1, ?) ON CONFLICT (one)
        DO UPDATE SET content = excluded.content WHERE stored.content <> excluded.content
        """,
        rows);
    sql.update("UPDATE ledgerview_meter SET evidence_checksum = ?", checksumOf(rows));
  }

  private Found find() throws SQLException {
    return new Found(
        rows(),
        sql.query("SELECT content FROM " + COPY + " WHERE one = 1", row -> row.getString(1)),
        sql.query("SELECT evidence_checksum FROM ledgerview_meter", row -> row.getLong(1)));
  }

  private String soundCopy(Found found) {
    for (String copy : found.copy) {
      if (found.fitsChecksum(copy)) {
        return copy;
      }
    }
    throw new IllegalStateException(
        sql.dialect()
            + " cannot tell which periods are exact: its records of clocks and adoptions, their"
            + " copy and their checksum all differ. Restore the database from a backup");
  }

  private List<String> damagedTables(Found found) {
    String copy = soundCopy(found);
    return TABLES.stream()
        .filter(table -> !linesOf(table, copy).equals(linesOf(table, found.rows)))
        .toList();
  }

  private void restore(String table, String copy) throws SQLException {
    empty(table);
    for (String line : linesOf(table, copy)) {
      Object[] cells = Arrays.stream(line.split(" ")).skip(1).map(Evidence::decode).toArray();
      sql.update(
          "INSERT INTO %s VALUES (%s)".formatted(table, Sql.parameters(cells.length)), cells);
    }
  }

  private void empty(String table) throws SQLException {
    sql.update("DELETE FROM " + table);
    if (sql.dialect().canTruncate()) {
      // PostgreSQL's index still points into a lost page, at places that new rows will take.
      sql.update("REINDEX TABLE " + table);
    }
  }

  /** A line for each row: its table's name and its cells, with spaces between them. */
  private String rows() throws SQLException {
    List<String> lines = new ArrayList<>();
    for (String table : TABLES) {
      lines.addAll(sql.query("SELECT * FROM " + table, row -> encode(table, row)));
    }
    return lines.stream().sorted().collect(joining("\n", "evidence\n", ""));
  }

  private static List<String> linesOf(String table, String content) {
    return content.lines().filter(line -> line.startsWith(table + " ")).toList();
  }

  private static String encode(String table, ResultSet row) throws SQLException {
    StringBuilder line = new StringBuilder(table);
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      Object cell = row.getObject(column);
      line.append(' ')
          .append(cell instanceof String text ? TEXT_MARK + URLEncoder.encode(text, UTF_8) : cell);
    }
    return line.toString();
  }

  private static @Nullable Object decode(String cell) {
    if (cell.startsWith(TEXT_MARK)) {
      return URLDecoder.decode(cell.substring(1), UTF_8);
    }
    return cell.equals(NULL) ? null : Long.valueOf(cell);
  }

  private static long checksumOf(String content) {
    CRC32C crc = new CRC32C();
    crc.update(content.getBytes(UTF_8));
    return crc.getValue();
  }
}
