package quarry.meta.ledgerview.sql;

import java.util.Collections;
import java.util.List;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.ViewStore;

/** A view in an SQL database. Its rows and its index change in the same transaction. */
final class SqlViewStore implements ViewStore {
  private final Session session;
  private final Session schemaSession;
  private final Session mainSession;
  private final String view;
  private final RowTable rows;

  /** Where the deletion of retired rows has got to. Only speed depends on it. */
  private List<Object> deletedUpTo = List.of();

  private boolean mainClaimed;

  /**
   * Views share {@code schemaSession}, so that they do not race to create the catalog. Readers
   * begin at {@code mainSession}'s catalog, so it is created first even if the view is not kept
   * there.
   */
  SqlViewStore(
      Session session, Session schemaSession, Session mainSession, String view, RowTable rows) {
    this.session = session;
    this.schemaSession = schemaSession;
    this.mainSession = mainSession;
    this.mainClaimed = mainSession.equals(schemaSession);
    this.view = view;
    this.rows = rows;
  }

  @Override
  public ViewState load(String clusterId) {
    if (!mainClaimed) {
      mainClaimed =
          mainSession.transact(
              sql -> {
                new Catalog(sql).claim(clusterId);
                return true;
              });
    }
    return schemaSession.transact(
        sql -> {
          Catalog catalog = new Catalog(sql);
          catalog.claim(clusterId);
          rows.createIfAbsent(sql);
          return catalog.states().getOrDefault(view, new ViewState(null, null, false));
        });
  }

  @Override
  public void startBuild(String definition) {
    startBuild(session, view, definition);
  }

  static void startBuild(Session session, String view, String definition) {
    session.transact(
        sql -> {
          new Catalog(sql).startBuild(view, definition);
          return true;
        });
  }

  @Override
  public boolean commit(Generation expected, Generation next, List<Row> changes) {
    return session.transact(
        sql -> {
          if (!new Catalog(sql).advance(view, expected, next)) {
            sql.connection().rollback();
            return false;
          }
          rows.apply(sql, next.number(), changes);
          return true;
        });
  }

  @Override
  public boolean deleteRetired() {
    return session.transact(
        sql -> {
          Catalog catalog = new Catalog(sql);
          List<Long> retired = catalog.lockRetired(view);
          if (retired.isEmpty()) {
            deletedUpTo = List.of();
            return false;
          }
          long oldest = Collections.min(retired);
          deletedUpTo = rows.deleteSome(sql, oldest, deletedUpTo);
          if (deletedUpTo.isEmpty()) {
            catalog.forget(view, oldest);
          }
          return true;
        });
  }
}
