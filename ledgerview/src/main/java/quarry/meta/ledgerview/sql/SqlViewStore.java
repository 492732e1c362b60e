package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.view.BucketUsage;

/** A view in an SQL database. Its rows and its index change in the same transaction. */
final class SqlViewStore implements ViewStore {
  private record Loaded(List<StoredGeneration> generations, long nowMs) {}

  private final WriterConnection own;
  private final WriterConnection shared;
  private final WriterConnection main;
  private final String view;
  private final RowTable rows;

  /** Where the deletion of retired rows has got to. Only speed depends on it. */
  private List<Object> deletedUpTo = List.of();

  private boolean mainClaimed;

  /**
   * Views load through {@code shared}, so that they do not race to create the catalog. Readers
   * begin at {@code main}'s catalog, so it is created first even if the view is not kept there.
   */
  SqlViewStore(
      WriterConnection own,
      WriterConnection shared,
      WriterConnection main,
      String view,
      RowTable rows) {
    this.own = own;
    this.shared = shared;
    this.main = main;
    this.mainClaimed = main.equals(shared);
    this.view = view;
    this.rows = rows;
  }

  @Override
  public ViewState load(String clusterId) {
    if (!mainClaimed) {
      main.update(sql -> new Schema(sql).claim(clusterId));
      mainClaimed = true;
    }
    Loaded loaded =
        inTurn(
            shared,
            sql -> {
              new Schema(sql).claim(clusterId);
              rows.createOrCheck(sql);
              return new Loaded(new Catalog(sql, view).generations(true), sql.nowMs());
            });
    if (rows.isTotals()
        && loaded.generations.stream().anyMatch(g -> !g.retired() && g.checksum() == null)) {
      own.update(this::seal);
      // That may have taken long enough to make the time wrong.
      return Catalog.state(loaded.generations, own.transact(Sql::nowMs));
    }
    return Catalog.state(loaded.generations, loaded.nowMs);
  }

  /** Takes the rows as they are: those of a new build, or of a mirror of format 1. */
  private void seal(Sql sql) throws SQLException {
    Catalog catalog = new Catalog(sql, view);
    for (StoredGeneration stored : catalog.lockUnsealed()) {
      catalog.seal(stored.generation(), rows.checksum(sql, stored.generation()));
    }
  }

  @Override
  public void startBuild(String definition) {
    own.update(sql -> new Catalog(sql, view).startBuild(definition));
  }

  @Override
  public boolean hasHad(String definition) {
    return own.transact(sql -> new Catalog(sql, view).hasHad(definition));
  }

  @Override
  public boolean commit(Generation expected, Generation next, List<ViewRow> changes) {
    return inTurn(
        own,
        sql -> {
          Catalog catalog = new Catalog(sql, view);
          if (!catalog.advance(expected, next)) {
            sql.connection().rollback();
            return false;
          }
          Checksum change = new Checksum(next.index() - expected.index());
          rows.apply(sql, next.number(), changes, change);
          if (rows.isTotals() && change.value() != 0) {
            catalog.addToChecksum(next.number(), change.value());
          }
          // A history has an id from the cluster's format level 2 on.
          if (next.history().id() != expected.history().id()) {
            new Schema(sql).raiseFormat();
          }
          return true;
        });
  }

  /**
   * The lag of {@code bucket_usage} matters most, so it goes ahead of views that share its writer.
   */
  private <T> T inTurn(WriterConnection connection, WriterConnection.Work<T> work) {
    return view.equals(BucketUsage.NAME)
        ? connection.transactFirst(work)
        : connection.transact(work);
  }

  @Override
  public void setProblem(Generation generation, String problem) {
    own.update(sql -> new Catalog(sql, view).setProblem(generation.number(), problem));
  }

  @Override
  public boolean deleteRetired() {
    return own.transact(
        sql -> {
          Catalog catalog = new Catalog(sql, view);
          List<Long> retired = catalog.lockRetired();
          if (retired.isEmpty()) {
            deletedUpTo = List.of();
            return false;
          }
          long oldest = Collections.min(retired);
          deletedUpTo = rows.deleteSome(sql, oldest, deletedUpTo);
          if (deletedUpTo.isEmpty()) {
            catalog.forget(oldest);
          }
          return true;
        });
  }
}
