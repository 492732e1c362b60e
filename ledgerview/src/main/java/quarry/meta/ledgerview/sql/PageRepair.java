package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.BillingSchema;
import quarry.meta.ledgerview.sql.periods.Evidence;
import quarry.meta.ledgerview.sql.views.RowTable;

/** Rids PostgreSQL of a corrupt page by giving its table or index new files. */
final class PageRepair {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");

  /** Billing goes on without their rows. */
  private static final List<String> EXPENDABLE =
      List.of(BillingSchema.METER, "ledgerview_meter_pages", "ledgerview_gaps", Evidence.COPY);

  /** In any language, a message has the relation's name or the path of its file. */
  private static final String NAMED_RELATIONS =
      """
      SELECT t.relname, r.relkind = 'i'
      FROM pg_class t JOIN pg_namespace n ON n.oid = t.relnamespace, pg_class r
      WHERE nspname = current_schema() AND t.relkind = 'r'
        AND (r.oid IN (t.oid, t.reltoastrelid) OR r.oid IN
          (SELECT indexrelid FROM pg_index WHERE indrelid IN (t.oid, t.reltoastrelid)))
        AND t.relname = ANY (string_to_array(?, ','))
        AND ARRAY[r.relname::text, pg_relation_filepath(r.oid)] && string_to_array(?, ' ')
      """;

  /** The end of a path, with the numbers of a database and of a relation's file. */
  private static final Pattern FILE = Pattern.compile("/\\d+/\\d+\\b");

  /**
   * A relation has a further file for each gigabyte, whose path is the first one's and a number.
   */
  private static final Pattern SEGMENT = Pattern.compile("(/\\d+/\\d+)\\.\\d+");

  private record Relation(String table, boolean isIndex) {}

  private final Sql sql;

  PageRepair(Sql sql) {
    // The evidence may be on the corrupt page.
    this.sql = sql.unguarded();
  }

  /**
   * Truncates a view's table, which holds no generation after this one. That empties older
   * snapshots too, here and on every standby. They see the SQL view's newest definition, though, so
   * that is changed to refuse them.
   */
  void emptyView(String view, long generation) throws SQLException {
    String table = RowTable.nameFor(view);
    String name = '"' + view + '"';
    waitForLocksWithoutLimit();
    List<String> columns =
        sql.query(sql.dialect().columnsQuery(), row -> '"' + row.getString(1) + '"', name);
    if (!columns.isEmpty()) {
      String options =
          "SELECT coalesce('WITH (' || array_to_string(reloptions, ', ') || ')', '')"
              + " FROM pg_class WHERE oid = to_regclass(?)";
      sql.update(
          "CREATE OR REPLACE VIEW %s %s AS %s %s"
              .formatted(
                  name,
                  sql.query(options, row -> row.getString(1), name).getFirst(),
                  RowTable.viewQuery(view, String.join(", ", columns)),
                  refuseOlderSnapshots(view, generation)));
    }
    sql.update("TRUNCATE " + table);
  }

  /**
   * A condition that fails with this text in a snapshot which shows rows that have been truncated.
   * It names no column of the view, so it is evaluated even if there are no rows. A function could
   * raise a neater error, but every reader would need the right to call it.
   */
  private static String refuseOlderSnapshots(String view, long generation) {
    return """
    AND (SELECT CAST(
        CASE WHEN generation <= %d AND relfilenode <> pg_relation_filenode(c.oid)
          THEN view_name || ' had a corrupt page, and was emptied after this transaction began'
          ELSE 'true' END AS boolean)
      FROM view_progress, pg_class c WHERE view_name = '%s' AND c.oid = '%s'::regclass)
    """
        .formatted(generation, view, RowTable.nameFor(view));
  }

  /** Mends the part of the bookkeeping that a failure names, if it is expendable or has a copy. */
  void mendBookkeeping(DatabaseException failure) throws SQLException {
    for (Relation relation : named(failure, Schema.BOOKKEEPING)) {
      if (relation.isIndex) {
        LOG.warn("an index of {} has a corrupt page, and is built again", relation.table);
        waitForLocksWithoutLimit();
        sql.update("REINDEX TABLE " + relation.table);
      } else if (EXPENDABLE.contains(relation.table)) {
        LOG.warn("{} has a corrupt page, and is emptied", relation.table);
        if (!relation.table.equals(BillingSchema.METER)) {
          // Counting a write makes every mirror load the meter again.
          sql.update("UPDATE ledgerview_meter SET writes = writes + 1");
        }
        waitForLocksWithoutLimit();
        sql.update("TRUNCATE " + relation.table);
      } else if (Evidence.TABLES.contains(relation.table) && new Schema(sql).hasEvidence()) {
        LOG.warn("{} has a corrupt page, and is put back from its copy", relation.table);
        sql.update("UPDATE ledgerview_meter SET writes = writes");
        waitForLocksWithoutLimit();
        new Evidence(sql).refill(relation.table);
      }
    }
  }

  /**
   * Whether the corrupt page may be in a view's table. A file that is not among that table's is of
   * another, or has been replaced since. Some messages name nothing, and so leave the table in
   * doubt.
   */
  boolean mayBeInView(DatabaseException failure, String view) throws SQLException {
    return !named(failure, List.of(RowTable.nameFor(view))).isEmpty()
        || (!FILE.matcher(serverMessageOf(failure)).find()
            && named(failure, Schema.BOOKKEEPING).isEmpty());
  }

  private List<Relation> named(DatabaseException failure, List<String> tables) throws SQLException {
    return sql.query(
        NAMED_RELATIONS,
        row -> new Relation(row.getString(1), row.getBoolean(2)),
        String.join(",", tables),
        SEGMENT.matcher(serverMessageOf(failure)).replaceAll("$1").replaceAll("[^\\w/.]+", " "));
  }

  /** The driver's own text for a batch quotes the statement, which names sound tables too. */
  private static String serverMessageOf(DatabaseException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof PSQLException refusal) {
        ServerErrorMessage error = refusal.getServerErrorMessage();
        return error == null ? "" : String.valueOf(error.getMessage());
      }
    }
    return "";
  }

  /** A statement that gave up would let in the readers behind it, who may outlast the next try. */
  private void waitForLocksWithoutLimit() throws SQLException {
    sql.update("SET LOCAL lock_timeout = 0");
    sql.update("SET LOCAL statement_timeout = 0");
  }
}
