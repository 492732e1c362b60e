package quarry.meta.ledgerview.sql;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.Generation.Freshness;
import quarry.meta.ledgerview.mirror.ScanProgress;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.view.Column;

/**
 * The bookkeeping tables: whose database this is, and where each generation of each view stands.
 * Whoever writes a generation's rows first updates its row here, which locks it.
 */
final class Catalog {
  private static final long FORMAT = 1;
  private static final String PUBLISHED = "published";
  private static final String BUILDING = "building";

  private static final List<String> SCHEMA =
      List.of(
          """
          CREATE TABLE ledgerview_meta (format {number} PRIMARY KEY, cluster_id {text} NOT NULL)
          """,
          """
          CREATE TABLE ledgerview_generations (
            view_name {text} NOT NULL, generation {number} NOT NULL, state {text} NOT NULL,
            definition {text} NOT NULL, applied_index {number} NOT NULL DEFAULT 0,
            scan_position {bytes}, scanned_objects {number} NOT NULL DEFAULT 0,
            expected_objects {number} NOT NULL DEFAULT 0, source_index {number} NOT NULL DEFAULT 0,
            current_at_ms {number} NOT NULL DEFAULT 0, committed_at_ms {number} NOT NULL DEFAULT 0,
            PRIMARY KEY (view_name, generation))
          """,
          """
          CREATE UNIQUE INDEX ledgerview_one_of_each_state
          ON ledgerview_generations (view_name, state) WHERE state <> 'retired'
          """,
          """
          CREATE VIEW view_progress AS
          SELECT view_name, applied_index, source_index, current_at_ms, committed_at_ms,
            generation, definition
          FROM ledgerview_generations WHERE state = 'published'
          """);

  private final Sql sql;

  Catalog(Sql sql) {
    this.sql = sql;
  }

  boolean exists() throws SQLException {
    return sql.exists("ledgerview_meta");
  }

  /** Creates the tables for this cluster if there are none, and refuses another cluster's. */
  void claim(String clusterId) throws SQLException {
    if (!exists()) {
      Dialect dialect = sql.dialect();
      for (String statement : SCHEMA) {
        sql.update(
            statement
                .replace("{number}", dialect.typeName(Column.Type.NUMBER))
                .replace("{text}", dialect.typeName(Column.Type.TEXT))
                .replace("{bytes}", dialect.bytesTypeName()));
      }
      sql.update("INSERT INTO ledgerview_meta VALUES (?, ?)", FORMAT, clusterId);
    }
    checkCluster(clusterId);
  }

  void checkCluster(String clusterId) throws SQLException {
    WrongDatabaseException.checkCluster(sql.dialect().toString(), clusterId(), clusterId);
  }

  String clusterId() throws SQLException {
    if (!exists()) {
      throw new WrongDatabaseException(
          sql.dialect() + " holds no views; `ledgerview run` creates them");
    }
    List<String> ids =
        sql.query(
            "SELECT cluster_id FROM ledgerview_meta WHERE format = ?",
            row -> row.getString(1),
            FORMAT);
    if (ids.isEmpty()) {
      throw new WrongDatabaseException(
          sql.dialect() + " is not in format " + FORMAT + ", the only one that this version knows");
    }
    return ids.getFirst();
  }

  /** Every view's state, by name. */
  Map<String, ViewState> states() throws SQLException {
    Map<String, ViewState> states = new TreeMap<>();
    for (Stored stored : sql.query("SELECT * FROM ledgerview_generations", Stored::read)) {
      ViewState known = states.getOrDefault(stored.view, new ViewState(null, null, false));
      states.put(
          stored.view,
          switch (stored.state) {
            case PUBLISHED ->
                new ViewState(stored.generation, known.building(), known.hasRetired());
            case BUILDING ->
                new ViewState(known.published(), stored.generation, known.hasRetired());
            default -> new ViewState(known.published(), known.building(), true);
          });
    }
    return states;
  }

  /** The highest generation is never a retired one, so no number is used twice. */
  void startBuild(String view, String definition) throws SQLException {
    sql.update(
        "UPDATE ledgerview_generations SET state = 'retired'"
            + " WHERE view_name = ? AND state = 'building'",
        view);
    sql.update(
        """
        INSERT INTO ledgerview_generations (view_name, generation, state, definition, scan_position)
        SELECT ?, coalesce(max(generation), 0) + 1, 'building', ?, ?
        FROM ledgerview_generations WHERE view_name = ?
        """,
        view,
        definition,
        ScanProgress.START.encodeUnread(),
        view);
  }

  /** Compares and sets. On false, the caller must roll back. */
  boolean advance(String view, Generation expected, Generation next) throws SQLException {
    if (next.published() && !expected.published() && !retirePublished(view, next.index())) {
      return false;
    }
    ScanProgress scan = next.scan();
    int updated =
        sql.update(
            """
            UPDATE ledgerview_generations
            SET state = ?, applied_index = ?, scan_position = ?, scanned_objects = ?,
              expected_objects = ?, source_index = ?, current_at_ms = ?, committed_at_ms = ?
            WHERE view_name = ? AND generation = ? AND state = ? AND definition = ?
              AND applied_index = ? AND scan_position IS NOT DISTINCT FROM ?
            """,
            next.published() ? PUBLISHED : BUILDING,
            next.index(),
            position(next),
            scan == null ? 0 : scan.objects(),
            scan == null ? 0 : scan.expectedObjects(),
            next.freshness().sourceIndex(),
            next.freshness().currentAtMs(),
            next.freshness().committedAtMs(),
            view,
            expected.number(),
            expected.published() ? PUBLISHED : BUILDING,
            expected.definition(),
            expected.index(),
            position(expected));
    return updated == 1;
  }

  /** Returns false if the published generation is past the index of its replacement. */
  private boolean retirePublished(String view, long newIndex) throws SQLException {
    return sql
        .query(
            "UPDATE ledgerview_generations SET state = 'retired'"
                + " WHERE view_name = ? AND state = 'published' RETURNING applied_index",
            row -> row.getLong(1),
            view)
        .stream()
        .allMatch(oldIndex -> oldIndex <= newIndex);
  }

  /** Locks and returns the view's retired generations. */
  List<Long> lockRetired(String view) throws SQLException {
    return sql.query(
        "UPDATE ledgerview_generations SET applied_index = applied_index"
            + " WHERE view_name = ? AND state = 'retired' RETURNING generation",
        row -> row.getLong(1),
        view);
  }

  void forget(String view, long generation) throws SQLException {
    sql.update(
        "DELETE FROM ledgerview_generations WHERE view_name = ? AND generation = ?",
        view,
        generation);
  }

  private static byte @Nullable [] position(Generation generation) {
    return generation.scan() == null ? null : generation.scan().encodeUnread();
  }

  private record Stored(String view, String state, Generation generation) {
    static Stored read(ResultSet row) throws SQLException {
      String state = row.getString("state");
      byte[] position = row.getBytes("scan_position");
      ScanProgress scan =
          position == null
              ? null
              : new ScanProgress(
                  ScanProgress.decodeUnread(position),
                  row.getLong("scanned_objects"),
                  row.getLong("expected_objects"));
      Freshness freshness =
          new Freshness(
              row.getLong("source_index"),
              row.getLong("current_at_ms"),
              row.getLong("committed_at_ms"));
      return new Stored(
          row.getString("view_name"),
          state,
          new Generation(
              row.getLong("generation"),
              state.equals(PUBLISHED),
              row.getString("definition"),
              row.getLong("applied_index"),
              scan,
              freshness));
    }
  }
}
