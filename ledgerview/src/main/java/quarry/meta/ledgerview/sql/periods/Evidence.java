package quarry.meta.ledgerview.sql.periods;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * Guards the few rows that say which periods are exact, and that cannot be measured again. They
 * have a copy and a checksum, and nothing is believed unless two of the three agree. {@link
 * EvidenceGuard} mends and seals them for every writer.
 */
public final class Evidence {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");
  private static final String AND = " UNION ALL ";

  /**
   * A mirror of format 5 expects {@link #FIFTH_HEADING}. So it finds no two of the three in
   * agreement, and writes nothing, even if it was paused after its last look at the format.
   */
  private static final String HEADING = "evidence 6\n";

  private static final String FIFTH_HEADING = "evidence\n";

  /** Each has its own copy and checksum, since the meter's row may be lost or old by itself. */
  enum Part {
    RECORDS(
        1,
        "evidence_checksum",
        new EvidenceTable(BillingSchema.DOUBTS, true, false, List.of("doubt", "from_ms", "to_ms")),
        new EvidenceTable(
            ClockCheckTable.NAME, true, false, List.of("from_ms", "clock_ms", "right_ms")),
        new EvidenceTable(BillingSchema.RESETS, true, false, List.of("period", "from_ms", "to_ms")),
        new EvidenceTable(
            "ledgerview_time_jumps", true, false, List.of("period", "from_ms", "to_ms")),
        new EvidenceTable(
            "ledgerview_adoptions",
            true,
            true,
            List.of("adoption", "history_id", "period", "measured_ms", "at_ms", "began_ms")),
        new EvidenceTable("ledgerview_former_logs", true, true, List.of("history_id")),
        new EvidenceTable("ledgerview_meta", false, true, List.of())),

    /** What a damaged meter starts again from. */
    METER(
        2,
        "basis_checksum",
        new EvidenceTable(
            BillingSchema.METER,
            false,
            false,
            List.of("history_id", "period_ms", "closed_periods", "checked_periods")));

    private final int copyRow;
    private final String checksumColumn;
    private final String rowsQuery;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    final List<EvidenceTable> tables;

    Part(int copyRow, String checksumColumn, EvidenceTable... tables) {
      this.copyRow = copyRow;
      this.checksumColumn = checksumColumn;
      this.tables = List.of(tables);
      this.rowsQuery = Stream.of(tables).map(EvidenceTable::select).collect(joining(AND));
    }

    private String copyQuery() {
      return "SELECT 'copy%1$s ', NULL, content FROM %2$s WHERE one = %1$s"
          .formatted(copyRow, COPY);
    }

    private String checksumQuery() {
      return "SELECT '%1$s ', NULL, CAST(%1$s AS text) FROM ledgerview_meter WHERE %1$s <> -1"
          .formatted(checksumColumn);
    }
  }

  public static final String COPY = "ledgerview_evidence";

  /** The tables that are guarded whole. */
  public static final List<String> TABLES =
      Part.RECORDS.tables.stream().filter(EvidenceTable::isWhole).map(EvidenceTable::name).toList();

  /** Of format 5. A dump of an earlier format that is put back leaves the table behind. */
  public static final String CREATE_COPY =
      "CREATE TABLE IF NOT EXISTS " + COPY + " (one {number} PRIMARY KEY, content {text} NOT NULL)";

  /** Columns of the meter's row, which are -1 until it is first sealed. */
  public static final List<String> CHECKSUMS =
      Stream.of(Part.values()).map(part -> part.checksumColumn).toList();

  /** The lists are empty if their row is lost. */
  private record Found(Part part, String rows, List<String> copy, List<String> checksum) {
    boolean isUnanimous() {
      return copy.contains(rows) && fitsChecksum(rows);
    }

    boolean vouchesForRows() {
      boolean isNewMeter = part == Part.METER && checksum.isEmpty();
      return isNewMeter
          || Stream.of(rows, FIFTH_HEADING + rows.substring(HEADING.length()))
              .anyMatch(content -> copy.contains(content) || fitsChecksum(content));
    }

    boolean fitsChecksum(String content) {
      return checksum.contains(Long.toString(checksumOf(content)));
    }
  }

  private final Sql sql;

  public Evidence(Sql sql) {
    this.sql = sql.unguarded();
  }

  /** Whether the rows are as they were last sealed. It writes nothing. */
  public boolean isWhole() throws SQLException {
    return find().stream().allMatch(Found::vouchesForRows);
  }

  /** For a reader: throws unless the rows are whole, and says what to do. */
  public void requireWhole() throws SQLException {
    // The copy may have a corrupt page, and is not needed if the other two agree.
    if (find(EnumSet.allOf(Part.class), part -> part.rowsQuery + AND + part.checksumQuery())
        .stream()
        .allMatch(Found::vouchesForRows)) {
      return;
    }
    for (Found found : find()) {
      if (!found.vouchesForRows()) {
        throw new IllegalStateException(
            "%s has lost or changed rows in %s; `ledgerview run` or `ledgerview repair` puts them back"
                .formatted(
                    sql.dialect(),
                    damagedTables(found).stream().map(EvidenceTable::name).collect(joining(", "))));
      }
    }
  }

  /** Puts right whichever of the three differs from the others. Throws if no two agree. */
  void mend() throws SQLException {
    if (!find().stream().allMatch(Found::isUnanimous)) {
      lockAndMend();
    }
  }

  /** The same, and leaves the caller with the lock on {@link MeterRow}, if that row exists. */
  public void lockAndMend() throws SQLException {
    sql.update("UPDATE ledgerview_meter SET writes = writes");
    List<Found> all = find();
    if (!all.stream().allMatch(Found::vouchesForRows)) {
      for (Found found : all) {
        for (EvidenceTable table : damagedTables(found)) {
          LOG.error("{} has lost or changed rows, and is put back from its copy", table.name());
          table.restore(sql, soundCopy(found));
        }
      }
      requireWhole();
      all = find();
    }
    boolean isCopyWrong = all.stream().anyMatch(found -> !found.copy.contains(found.rows));
    if (isCopyWrong) {
      EvidenceTable.empty(sql, COPY);
    }
    for (Found found : all) {
      if (isCopyWrong || !found.isUnanimous()) {
        store(found);
      }
    }
  }

  /**
   * Puts back one of {@link #TABLES} that has a corrupt page, and reads none of them. Throws unless
   * the copy fits its checksum. The caller must hold the lock on {@link MeterRow}.
   */
  public void refill(String name) throws SQLException {
    recordsIn(name).refill(sql, copyOfRecords());
  }

  /** Likewise reads only the copy. */
  public String copiedClusterId() throws SQLException {
    return String.valueOf(recordsIn("ledgerview_meta").rowsIn(copyOfRecords()).getFirst()[0]);
  }

  private static EvidenceTable recordsIn(String name) {
    return Part.RECORDS.tables.stream().filter(t -> t.name().equals(name)).findAny().orElseThrow();
  }

  private String copyOfRecords() throws SQLException {
    return soundCopy(
        find(Set.of(Part.RECORDS), part -> part.copyQuery() + AND + part.checksumQuery())
            .getFirst());
  }

  /** Takes all rows for the truth. The caller must hold the lock on {@link MeterRow}. */
  public void seal() throws SQLException {
    seal(EnumSet.allOf(Part.class));
  }

  void seal(Set<Part> parts) throws SQLException {
    for (Found found : find(parts)) {
      if (!found.isUnanimous()) {
        store(found);
      }
    }
  }

  private void store(Found found) throws SQLException {
    sql.update(
        """
        INSERT INTO ledgerview_evidence AS stored VALUES (?, ?) ON CONFLICT (one)
        DO UPDATE SET content = excluded.content WHERE stored.content <> excluded.content
        """,
        found.part.copyRow,
        found.rows);
    sql.update(
        "UPDATE ledgerview_meter SET " + found.part.checksumColumn + " = ?",
        checksumOf(found.rows));
  }

  private List<Found> find() throws SQLException {
    return find(EnumSet.allOf(Part.class));
  }

  private List<Found> find(Set<Part> parts) throws SQLException {
    return find(
        parts, part -> String.join(AND, part.rowsQuery, part.copyQuery(), part.checksumQuery()));
  }

  /** In one statement, so that it sees one moment. */
  private List<Found> find(Set<Part> parts, Function<Part, String> queryOf) throws SQLException {
    String query = parts.stream().map(queryOf).collect(joining(AND));
    List<String> lines = sql.query(query, EvidenceTable::lineOf);
    List<Found> all = new ArrayList<>();
    for (Part part : parts) {
      String rows =
          lines.stream()
              .filter(line -> part.tables.stream().anyMatch(table -> table.owns(line)))
              .sorted()
              .collect(joining("\n", HEADING, ""));
      all.add(
          new Found(
              part, rows, after("copy" + part.copyRow, lines), after(part.checksumColumn, lines)));
    }
    return all;
  }

  private static List<String> after(String label, List<String> lines) {
    return lines.stream()
        .filter(line -> line.startsWith(label + " "))
        .map(line -> line.substring(label.length() + 1))
        .toList();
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

  private List<EvidenceTable> damagedTables(Found found) {
    String sound = found.vouchesForRows() ? found.rows : soundCopy(found);
    return found.part.tables.stream()
        .filter(table -> !table.linesIn(sound).equals(table.linesIn(found.rows)))
        .toList();
  }

  private static long checksumOf(String content) {
    CRC32C crc = new CRC32C();
    crc.update(content.getBytes(UTF_8));
    return crc.getValue();
  }
}
