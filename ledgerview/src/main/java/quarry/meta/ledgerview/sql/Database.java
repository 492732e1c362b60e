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
  private final Session shared;
  private final List<Session> sessions = new ArrayList<>();

  public Database(Dialect dialect) {
    this.dialect = dialect;
    this.shared = newSession();
  }

  public ViewStore store(Table table) {
    Session session = dialect.writesInParallel() ? newSession() : shared;
    return new SqlViewStore(session, shared, table.name(), new RowTable(table, dialect));
  }

  /** Asks whichever mirror keeps this view to build it afresh. */
  public void startBuild(String view, String definition) {
    SqlViewStore.startBuild(shared, view, definition);
  }

  private Session newSession() {
    Session session = new Session(dialect);
    sessions.add(session);
    return session;
  }

  @Override
  public void close() {
    sessions.forEach(Session::close);
  }
}
