package quarry.meta.ledgerview.sql.views;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.ScanProgress;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * Where each generation of one view stands. Whoever writes a generation's rows first updates its
 * row here, which locks it.
 */
public final class Catalog {
  /** No mirror moves other rows on, so nothing wrong is ever given a later index. */
  private static final String VOUCHED_FOR =
      "checksum IS NOT NULL AND sealed_at_ms = committed_at_ms AND damaged = 0";

  /** The value of {@code damaged} while the table has a corrupt page, and must be truncated. */
  private static final int CORRUPT = 2;

  /** No view's name has a space. */
  private static final String COPY_SUFFIX = " (newest)";

  private final Sql sql;
  private final String view;

  public Catalog(Sql sql, String view) {
    this.sql = sql;
    this.view = view;
  }

  /** Oldest first. */
  public List<StoredGeneration> generations(boolean hasAdditions) throws SQLException {
    return sql.query(
        "SELECT * FROM ledgerview_generations WHERE view_name = ? ORDER BY generation",
        row -> StoredGeneration.read(row, hasAdditions),
        view);
  }

  public static ViewState state(List<StoredGeneration> generations, long nowMs) {
    Generation published = null;
    Generation building = null;
    boolean damaged = false;
    String problem = null;
    Set<Long> unchecked = new HashSet<>();
    for (StoredGeneration stored : generations) {
      if (!stored.retired()) {
        problem = stored.problem() != null ? stored.problem() : problem;
        if (stored.checksum() == null) {
          unchecked.add(stored.generation().number());
        }
        if (stored.generation().published()) {
          published = stored.generation();
          damaged = stored.damaged();
        } else {
          building = stored.generation();
        }
      }
    }
    boolean hasRetired = generations.stream().anyMatch(StoredGeneration::retired);
    return new ViewState(published, building, hasRetired, damaged, unchecked, problem, nowMs);
  }

  /**
   * The highest generation is never a retired one, so no number is used twice. The new one is tied
   * to the history that the database already has.
   */
  public void startBuild(String definition) throws SQLException {
    sql.update(
        """
        INSERT INTO ledgerview_definitions
        SELECT view_name, definition FROM ledgerview_generations WHERE view_name = ?
        ON CONFLICT DO NOTHING
        """,
        view);
    sql.update(
        "UPDATE ledgerview_generations SET state = 'retired'"
            + " WHERE view_name = ? AND state = 'building'",
        view);
    // Rows whose entry here was deleted must not become part of the new generation.
    sql.update(
        """
        INSERT INTO ledgerview_generations (view_name, generation, state, definition)
        SELECT DISTINCT ?, generation, 'retired', '' FROM %s WHERE generation >
          (SELECT coalesce(max(generation), 0) FROM ledgerview_generations WHERE view_name = ?)
        """
            .formatted(RowTable.nameFor(view)),
        view,
        view);
    sql.update(
        """
        INSERT INTO ledgerview_generations
          (view_name, generation, state, definition, scan_position, checksum, history_id)
        SELECT ?, coalesce(max(generation), 0) + 1, 'building', ?, ?, ?,
          (SELECT coalesce(max(history_id), 0) FROM ledgerview_generations WHERE history_id <> 0)
        FROM ledgerview_generations WHERE view_name = ?
        """,
        view,
        definition,
        ScanProgress.START.encodeUnread(),
        new Checksum(0).value(),
        view);
    copyDefinition(definition);
  }

  /** Keeps the newest generation's definition in a second table, where it outlives this one. */
  public void copyDefinition(String definition) throws SQLException {
    if (!definition.isEmpty() && !definition.equals(copiedDefinition())) {
      sql.update("DELETE FROM ledgerview_definitions WHERE view_name = ?", view + COPY_SUFFIX);
      sql.update(
          "INSERT INTO ledgerview_definitions VALUES (?, ?) ON CONFLICT DO NOTHING",
          view + COPY_SUFFIX,
          definition);
    }
  }

  /** Empty if there is none. */
  public String copiedDefinition() throws SQLException {
    String query = "SELECT definition FROM ledgerview_definitions WHERE view_name = ?";
    List<String> copies = sql.query(query, row -> row.getString(1), view + COPY_SUFFIX);
    return copies.size() == 1 ? copies.getFirst() : "";
  }

  /** Retires the view's rows, which are of another log, and starts a build from this one. */
  public void adopt(long historyId) throws SQLException {
    startOver();
    sql.update(
        "UPDATE ledgerview_generations SET history_id = ? WHERE view_name = ?", historyId, view);
  }

  public boolean hasHad(String definition) throws SQLException {
    String query = "SELECT 1 FROM ledgerview_definitions WHERE view_name = ? AND definition = ?";
    return !sql.query(query, _ -> true, view, definition).isEmpty();
  }

  /** The {@link Dialect#rowVersion} of a generation's row here. Empty if there is none. */
  public String versionOf(long generation, boolean locks) throws SQLException {
    String version = sql.dialect().rowVersion();
    if (version == null) {
      return "";
    }
    String query =
        "SELECT %s FROM ledgerview_generations WHERE view_name = ? AND generation = ? %s"
            .formatted(version, locks ? "FOR UPDATE" : "");
    return String.join("", sql.query(query, row -> row.getString(1), view, generation));
  }

  /** Compares and sets. On false, the caller must roll back. */
  public boolean advance(Generation expected, Generation next) throws SQLException {
    if (next.published() && !expected.published() && !retirePublished(next.index())) {
      return false;
    }
    ScanProgress scan = next.scan();
    int updated =
        sql.update(
            """
            UPDATE ledgerview_generations
            SET state = ?, applied_index = ?, scan_position = ?, scanned_objects = ?,
              expected_objects = ?, source_index = ?, current_at_ms = ?, committed_at_ms = ?,
              sealed_at_ms = ?, history_id = ?, log_hash = ?, problem = NULL
            WHERE view_name = ? AND generation = ? AND state = ? AND definition = ?
              AND applied_index = ? AND scan_position IS NOT DISTINCT FROM ?
              AND history_id IN (0, ?) AND %s
            """
                .formatted(VOUCHED_FOR),
            state(next),
            next.index(),
            position(next),
            scan == null ? 0 : scan.objects(),
            scan == null ? 0 : scan.expectedObjects(),
            next.freshness().sourceIndex(),
            next.freshness().currentAtMs(),
            next.freshness().committedAtMs(),
            next.freshness().committedAtMs(),
            next.history().id(),
            next.history().hash(),
            view,
            expected.number(),
            state(expected),
            expected.definition(),
            expected.index(),
            position(expected),
            next.history().id());
    return updated == 1;
  }

  /** An outdated checksum stays so, since only all the rows can give another. */
  public void addToChecksum(long generation, Checksum change) throws SQLException {
    if (change.isEmpty()) {
      return;
    }
    sql.update(
        """
        UPDATE ledgerview_generations SET checksum = CASE WHEN checksum < %1$d
          THEN (checksum + ?) %% %1$d ELSE (checksum - %1$d + ?) %% %2$d + %1$d END
        WHERE view_name = ? AND generation = ?
        """
            .formatted(Checksum.BASE, Checksum.PRIME),
        change.outdatedValue(),
        change.value() - Checksum.BASE,
        view,
        generation);
  }

  /** Replaces the outdated checksum of these very rows. Does nothing if they have changed. */
  public void renewChecksum(long generation, Checksum ofRows) throws SQLException {
    sql.update(
        "UPDATE ledgerview_generations SET checksum = ?"
            + " WHERE view_name = ? AND generation = ? AND checksum = ?",
        ofRows.value(),
        view,
        generation,
        ofRows.outdatedValue());
  }

  /** Returns false if the replacement is below the {@link ViewState#floorIndex}. */
  private boolean retirePublished(long newIndex) throws SQLException {
    return sql
        .query(
            """
            UPDATE ledgerview_generations SET state = 'retired'
            WHERE view_name = ? AND state = 'published'
            RETURNING CASE WHEN %s THEN applied_index WHEN damaged = 0 THEN 0
              WHEN source_index < applied_index THEN source_index ELSE applied_index END
            """
                .formatted(VOUCHED_FOR),
            row -> row.getLong(1),
            view)
        .stream()
        .allMatch(oldIndex -> oldIndex <= newIndex);
  }

  public void setProblem(long generation, String problem) throws SQLException {
    sql.update(
        "UPDATE ledgerview_generations SET problem = ? WHERE view_name = ? AND generation = ?",
        problem,
        view,
        generation);
  }

  /** Withdraws a damaged generation, or starts its build again. */
  public void giveUp(Generation damaged) throws SQLException {
    if (damaged.published()) {
      markDamaged(damaged.number());
    } else {
      startBuild(damaged.definition());
    }
  }

  public void markDamaged(long generation) throws SQLException {
    sql.update(
        "UPDATE ledgerview_generations SET damaged = 1"
            + " WHERE view_name = ? AND generation = ? AND damaged = 0",
        view,
        generation);
  }

  /** Whether the table awaits its truncation. May lock the generations that say so. */
  public boolean isCorrupt(boolean lock) throws SQLException {
    String query =
        "SELECT 1 FROM ledgerview_generations WHERE view_name = ? AND damaged = "
            + CORRUPT
            + (lock ? " ORDER BY generation FOR UPDATE" : "");
    return !sql.query(query, _ -> 1, view).isEmpty();
  }

  /** Starts a build in the emptied table. The withdrawn generation stays, for its index. */
  public void noteTruncated() throws SQLException {
    sql.update(
        "UPDATE ledgerview_generations SET damaged = 1, problem = NULL WHERE view_name = ?", view);
    List<StoredGeneration> generations = generations(true);
    if (hasDefinition(generations)) {
      startBuild(generations.getLast().generation().definition());
    }
  }

  /** Withdraws and locks every generation, and marks the table as corrupt. Only for PostgreSQL. */
  public void markCorrupt() throws SQLException {
    sql.query(
        "SELECT 1 FROM ledgerview_generations WHERE view_name = ? ORDER BY generation FOR UPDATE",
        _ -> 1,
        view);
    sql.update("UPDATE ledgerview_generations SET damaged = ? WHERE view_name = ?", CORRUPT, view);
  }

  /** Says why the table has not been truncated yet. */
  public void setProblemOfCorrupt(String problem) throws SQLException {
    if (isCorrupt(true)) {
      sql.update(
          "UPDATE ledgerview_generations SET problem = ? WHERE view_name = ?", problem, view);
    }
  }

  /** Withdraws whatever rows the view has, and starts a build in their place. */
  public void startOver() throws SQLException {
    List<StoredGeneration> generations = generations(true);
    if (hasDefinition(generations)) {
      sql.update("UPDATE ledgerview_generations SET state = 'retired' WHERE view_name = ?", view);
      startBuild(generations.getLast().generation().definition());
    }
  }

  /** The newest is retired only if the catalog was lost. A mirror then starts the build. */
  private static boolean hasDefinition(List<StoredGeneration> generations) {
    return !generations.isEmpty() && !generations.getLast().retired();
  }

  /** Locks and returns the retired generations. */
  public List<Long> lockRetired() throws SQLException {
    return sql.query(
        "UPDATE ledgerview_generations SET applied_index = applied_index"
            + " WHERE view_name = ? AND state = 'retired' RETURNING generation",
        row -> row.getLong(1),
        view);
  }

  public void forget(long generation) throws SQLException {
    sql.update(
        "DELETE FROM ledgerview_generations WHERE view_name = ? AND generation = ?",
        view,
        generation);
  }

  private static String state(Generation generation) {
    return generation.published() ? "published" : "building";
  }

  private static byte @Nullable [] position(Generation generation) {
    return generation.scan() == null ? null : generation.scan().encodeUnread();
  }
}
