package quarry.meta.ledgerview.sql;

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
  private final List<Session> sessions = new ArrayList<>();
  private final Session main;

  /** The same as {@link #main}, unless tables with a row per object are kept apart. */
  private final Session inventory;

  public Database(Dialect dialect) {
    Dialect apart = dialect.inventory();
    this.dialect = dialect;
    this.main = newSession(dialect);
    this.inventory = apart == null ? main : newSession(apart);
  }

  public ViewStore store(Table table) {
    Session shared = table.kind() == Table.Kind.PER_OBJECT ? inventory : main;
    Session own = dialect.writesInParallel() ? newSession(dialect) : shared;
    return new SqlViewStore(own, shared, main, table.name(), new RowTable(table, dialect));
  }

  /** Asks whichever mirror keeps this view, which the database must hold, to build it afresh. */
  public void startBuild(String view, String definition) {
    boolean inMain = main.transact(sql -> new Catalog(sql).states().containsKey(view));
    SqlViewStore.startBuild(inMain ? main : inventory, view, definition);
  }

  private Session newSession(Dialect place) {
    Session session = new Session(place);
    sessions.add(session);
    return session;
  }

  @Override
  public void close() {
    sessions.forEach(Session::close);
  }
}
