package quarry.meta.ledgerview.sql.postgres;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/** Does {@link Dialect#salvage} once. Each query here takes the table's name. */
final class TableSalvage {
  private static final int BLOCKS_PER_READ = 16;

  /** A row takes at least a header and a pointer. */
  private static final int MIN_ROW_BYTES = 28;

  /** Pairs of statements: one frees a name of the old table's, and one equips the new table. */
  private static final String FITTINGS =
      """
      WITH t AS (SELECT oid, relname, relowner, relacl, relrowsecurity FROM pg_class
        WHERE oid = to_regclass(?))
      SELECT format('ALTER TABLE %I DROP CONSTRAINT %I', relname, conname),
        format('ALTER TABLE %I ADD CONSTRAINT %I %s', relname, conname, pg_get_constraintdef(c.oid))
      FROM t JOIN pg_constraint c ON conrelid = t.oid AND contype <> 'n'
      UNION ALL
      SELECT 'DROP INDEX ' || indexrelid::regclass, pg_get_indexdef(indexrelid)
      FROM t JOIN pg_index ON indrelid = t.oid
      WHERE indexrelid NOT IN (SELECT conindid FROM pg_constraint)
      UNION ALL
      SELECT NULL, format('CREATE OR REPLACE VIEW %s %s AS %s', v.oid::regclass,
        'WITH (' || array_to_string(reloptions, ', ') || ')', pg_get_viewdef(v.oid))
      FROM t, pg_class v WHERE relkind = 'v' AND v.oid IN
        (SELECT ev_class FROM pg_rewrite r JOIN pg_depend ON objid = r.oid
         WHERE classid = 'pg_rewrite'::regclass AND refobjid = t.oid)
      UNION ALL
      SELECT NULL, format('ALTER TABLE %I ENABLE ROW LEVEL SECURITY', relname)
      FROM t WHERE relrowsecurity
      UNION ALL
      SELECT NULL, format('GRANT %s ON %I TO %s %s', privilege_type, relname,
        CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
        CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
      FROM t, aclexplode(relacl)
      """;

  /** Default privileges may give a new table to roles that could not read the old one. */
  private static final String REVOCATIONS =
      """
      SELECT DISTINCT format('REVOKE ALL ON %I FROM %s', relname,
        CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
      FROM pg_class c, aclexplode(relacl) WHERE c.oid = to_regclass(?) AND grantee <> relowner
      """;

  /** Such as policies, triggers, publications and materialized views. */
  private static final String LEFT_BEHIND =
      """
      SELECT DISTINCT pg_describe_object(classid, objid, 0) FROM pg_depend
      WHERE refclassid = 'pg_class'::regclass AND refobjid = to_regclass(?) AND deptype <> 'i'
        AND classid NOT IN ('pg_attrdef'::regclass, 'pg_constraint'::regclass)
      """;

  private static final String OWNER =
      "SELECT relowner::regrole FROM pg_class WHERE oid = to_regclass(?)";

  private static final String BLOCKS =
      "SELECT pg_relation_size(to_regclass(?)) / current_setting('block_size')::int";

  private record Fitting(@Nullable String remove, String add) {}

  private final Sql sql;
  private final String table;
  private final String old;

  TableSalvage(Sql sql, String table) throws SQLException {
    this.sql = sql;
    this.table = table;
    this.old = "corrupt_%s_%d".formatted(table, sql.nowMs());
  }

  @Nullable String run() throws SQLException {
    execute("LOCK " + table);
    List<Fitting> fittings =
        sql.query(FITTINGS, row -> new Fitting(row.getString(1), row.getString(2)), table);
    for (Fitting fitting : fittings) {
      if (fitting.remove != null) {
        execute(fitting.remove);
      }
    }
    execute("ALTER TABLE %s RENAME TO %s".formatted(table, old));
    execute("CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(table, old));
    execute("ALTER TABLE %s OWNER TO %s".formatted(table, ask(OWNER, old).getFirst()));
    for (String revocation : ask(REVOCATIONS, table)) {
      execute(revocation);
    }
    boolean isWhole = copyRows();
    for (Fitting fitting : fittings) {
      execute(fitting.add);
    }
    List<String> left = ask(LEFT_BEHIND, old);
    if (!left.isEmpty()) {
      throw new IllegalStateException(
          "%s has a corrupt page, but %s cannot be replaced. Drop %s, or restore the database"
              .formatted(sql.dialect(), table, String.join(" and ", left).replace(old, table)));
    }
    if (isWhole) {
      execute("DROP TABLE " + old);
    }
    return isWhole ? null : old;
  }

  /** Returns whether every block could be read. */
  private boolean copyRows() throws SQLException {
    long blocks = Long.parseLong(ask(BLOCKS, old).getFirst());
    boolean isWhole = true;
    for (long first = 0; first < blocks; first += BLOCKS_PER_READ) {
      long last = Math.min(blocks, first + BLOCKS_PER_READ) - 1;
      if (!copyBlocks(first, last)) {
        for (long block = first; block <= last; block++) {
          isWhole &= copyBlocks(block, block);
        }
      }
    }
    return isWhole;
  }

  /** Names each place, since PostgreSQL 13 would read the whole table for a range of them. */
  private boolean copyBlocks(long first, long last) throws SQLException {
    String read =
        """
        COPY (SELECT * FROM %s WHERE ctid = ANY (ARRAY(
          SELECT ('(' || block || ',' || place || ')')::tid FROM generate_series(%d, %d) block,
            generate_series(1, current_setting('block_size')::int / %d) place))) TO STDOUT
        """
            .formatted(old, first, last, MIN_ROW_BYTES);
    CopyManager copier = sql.connection().unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    try {
      execute("SAVEPOINT blocks");
      try {
        copier.copyOut(read, rows);
      } catch (SQLException e) {
        if (!sql.dialect().isCorruption(e) || sql.dialect().isFailedRead(e)) {
          throw e;
        }
        execute("ROLLBACK TO blocks; RELEASE blocks");
        return false;
      }
      execute("RELEASE blocks");
      copier.copyIn(
          "COPY %s FROM STDIN (FREEZE)".formatted(table),
          new ByteArrayInputStream(rows.toByteArray()));
      return true;
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }

  private List<String> ask(String query, String name) throws SQLException {
    return sql.query(query, row -> row.getString(1), name);
  }

  /** Not prepared, since a user's view or index may hold a question mark. */
  private void execute(String text) throws SQLException {
    try (Statement statement = sql.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(text);
    }
  }
}
