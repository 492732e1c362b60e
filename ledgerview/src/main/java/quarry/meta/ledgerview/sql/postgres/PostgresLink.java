package quarry.meta.ledgerview.sql.postgres;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PreferQueryMode;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.Sql;

/**
 * A connection to PostgreSQL. Each transaction makes its own settings, so it depends neither on the
 * role's defaults nor on a pooler's choice of backend, and leaves nothing to the pool's next user.
 */
final class PostgresLink implements DatabaseLink {
  /** What a connection is for. */
  enum Use {
    /**
     * The first two time-outs free the locks of a mirror that was paused in mid-transaction, while
     * it sends and while it receives. The first runs only while the server waits for a new query.
     * In the simple protocol that is every wait; in the extended one, not those inside a batch.
     *
     * <p>Every statement goes by primary key, whatever the table's statistics say, and none is
     * worth the parallel workers that a union of small tables would get. The driver writes bytes
     * into statements in a form that needs standard strings. The names of types are compared as the
     * server prints them, here and in {@link #READ}.
     */
    WRITE(
        PreferQueryMode.SIMPLE,
        """
        SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
        SET LOCAL idle_in_transaction_session_timeout = '5s';
        SET LOCAL tcp_user_timeout = '5s';
        SET LOCAL lock_timeout = '10s';
        SET LOCAL statement_timeout = 0;
        SET LOCAL enable_seqscan = off;
        SET LOCAL enable_bitmapscan = off;
        SET LOCAL jit = off;
        SET LOCAL max_parallel_workers_per_gather = 0;
        SET LOCAL standard_conforming_strings = on;
        SET LOCAL quote_all_identifiers = off;
        """),

    /** Only the extended protocol streams rows. The time-out ends an abandoned snapshot. */
    READ(
        PreferQueryMode.EXTENDED,
        """
        SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY;
        SET LOCAL idle_in_transaction_session_timeout = '10min';
        SET LOCAL lock_timeout = 0;
        SET LOCAL statement_timeout = 0;
        SET LOCAL quote_all_identifiers = off;
        """);

    private final PreferQueryMode mode;
    private final String settings;

    Use(PreferQueryMode mode, String settings) {
      this.mode = mode;
      this.settings = settings;
    }
  }

  private static final String TOO_MANY_CONNECTIONS = "53300";

  /** A transaction, as other connections see it. */
  private record Backend(int pid, BigDecimal startedAt) {}

  private record Home(String schema, boolean onSearchPath) {}

  private final PostgresUrl url;
  private final Use use;
  private final Sql sql;
  private volatile @Nullable Backend backend;

  /** Null until the schema that holds the tables is known. */
  private @Nullable String searchPath;

  PostgresLink(PostgresUrl url, Use use, Dialect dialect) throws SQLException {
    this.url = url;
    this.use = use;
    this.sql = new Sql(url.connect(use.mode, this::isBackendWorking), dialect);
    sql.connection().setAutoCommit(false);
  }

  @Override
  public Connection jdbc() {
    return sql.connection();
  }

  @Override
  public void begin() throws SQLException {
    backend = null;
    // Only remote_apply is stricter than on. Servers before version 17 lack transaction_timeout.
    String query =
        """
        SELECT pg_backend_pid(), extract(epoch FROM now())::numeric,
          set_config('search_path', coalesce(?, current_setting('search_path')), true),
          CASE WHEN current_setting('synchronous_commit') <> 'remote_apply'
            THEN set_config('synchronous_commit', 'on', true) END,
          CASE WHEN current_setting('transaction_timeout', true) <> '0'
            THEN set_config('transaction_timeout', '0', true) END
        """;
    try (PreparedStatement statement = jdbc().prepareStatement(use.settings + query)) {
      statement.setString(1, searchPath != null ? searchPath : url.schema());
      boolean hasRows = statement.execute();
      while (!hasRows && statement.getUpdateCount() >= 0) {
        hasRows = statement.getMoreResults();
      }
      ResultSet row = statement.getResultSet();
      row.next();
      backend = new Backend(row.getInt(1), row.getBigDecimal(2));
    }
    if (searchPath == null) {
      findTables();
    }
  }

  /**
   * Tables that exist are used wherever they are, so a change to the search path never makes a
   * second set. Only the very first are created where the path leads.
   */
  private void findTables() throws SQLException {
    List<Home> homes =
        sql.query(
            """
            SELECT quote_ident(nspname), nspname = ANY (current_schemas(false))
            FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relname = 'ledgerview_meta' AND has_schema_privilege(n.oid, 'USAGE') ORDER BY 1
            """,
            row -> new Home(row.getString(1), row.getBoolean(2)));
    boolean pathDecides = url.schema() != null || homes.stream().anyMatch(Home::onSearchPath);
    List<String> schemas =
        homes.stream().filter(h -> h.onSearchPath || !pathDecides).map(Home::schema).toList();
    if (schemas.size() > 1) {
      throw new WrongDatabaseException(
          "%s has Ledgerview's tables in the schemas %s; add currentSchema=NAME to the URL"
              .formatted(url, String.join(" and ", schemas)));
    }
    if (schemas.size() == 1) {
      // Unless named, temporary tables come first, and a pool's other users may have left some.
      searchPath = schemas.getFirst() + ", pg_temp";
      sql.query("SELECT set_config('search_path', ?, true)", _ -> true, searchPath);
    }
  }

  /** Asks over a new connection. Called by the socket's watcher while a call hangs. */
  private boolean isBackendWorking() {
    Backend ours = backend;
    if (ours == null) {
      return false;
    }
    try (Connection second = url.connect(PreferQueryMode.SIMPLE, () -> false)) {
      return !new Sql(second, sql.dialect())
          .query(
              """
              SELECT 1 FROM pg_stat_activity
              WHERE pid = ? AND wait_event_type IS DISTINCT FROM 'Client'
                AND (extract(epoch FROM xact_start)::numeric = ? OR state = 'disabled')
              """,
              _ -> true,
              ours.pid,
              ours.startedAt)
          .isEmpty();
    } catch (SQLException e) {
      return TOO_MANY_CONNECTIONS.equals(e.getSQLState());
    }
  }

  @Override
  public void close() throws SQLException {
    jdbc().close();
  }
}
