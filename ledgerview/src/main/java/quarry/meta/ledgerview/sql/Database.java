package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.view.Table;

/**
 * A database to write views to. It connects on first use and again after each failure. One thread
 * opens and closes it; each of its stores may be used by a thread of its own.
 */
public final class Database implements AutoCloseable {
  private final Dialect dialect;
  private final List<WriterConnection> connections = new ArrayList<>();
  private final WriterConnection main;

  /** The same as {@link #main}, unless tables with a row per object are kept apart. */
  private final WriterConnection inventory;

  public Database(Dialect dialect) {
    Dialect apart = dialect.inventory();
    this.dialect = dialect;
    this.main = newConnection(dialect);
    this.inventory = apart == null ? main : newConnection(apart);
  }

  public ViewStore store(Table table) {
    WriterConnection shared = table.kind() == Table.Kind.PER_OBJECT ? inventory : main;
    WriterConnection own = dialect.writesInParallel() ? newConnection(dialect) : shared;
    return new SqlViewStore(own, shared, main, table.name(), new RowTable(table, dialect));
  }

  /**
   * Asks for a view, which the database must hold, to be built afresh by whichever mirror has this
   * definition of it. Any thread may call it.
   */
  public void startBuild(String view, String definition) {
    boolean inMain = main.transact(sql -> sql.tables().contains(RowTable.nameFor(view)));
    (inMain ? main : inventory).update(sql -> catalog(sql, view).startBuild(definition));
  }

  /** Records that a generation of totals is wrong. Any thread may call it. */
  public void markDamaged(String view, long generation) {
    main.update(sql -> catalog(sql, view).markDamaged(generation));
  }

  /** Opens a snapshot over connections of its own. Any thread may call it. */
  public DatabaseSnapshot read() {
    return DatabaseSnapshot.open(dialect);
  }

  private static Catalog catalog(Sql sql, String view) throws SQLException {
    new Schema(sql).migrate();
    return new Catalog(sql, view);
  }

  private WriterConnection newConnection(Dialect place) {
    WriterConnection connection = new WriterConnection(place);
    connections.add(connection);
    return connection;
  }

  @Override
  public void close() {
    connections.forEach(WriterConnection::close);
  }
}
