package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.ViewStore;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.views.Catalog;
import quarry.meta.ledgerview.sql.views.Checksum;
import quarry.meta.ledgerview.sql.views.RowTable;
import quarry.meta.ledgerview.sql.views.TakeoverCheck;
import quarry.meta.ledgerview.sql.views.TakeoverCheck.Stamp;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.protocol.Texts;

/** A view in an SQL database. Its rows and its index change in the same transaction. */
final class SqlViewStore implements ViewStore {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");

  private enum Outcome {
    COMMITTED,
    FENCED,

    /** The generation stands where it was left, but something else has written it. */
    REWRITTEN
  }

  private record Loaded(ViewState state, @Nullable String misfit, boolean isCorrupt) {}

  private final WriterConnection own;
  private final WriterConnection shared;
  private final WriterConnection main;
  private final String view;
  private final RowTable rows;
  private final TakeoverCheck takeover;

  /** Where the deletion of retired rows has got to. Only speed depends on it. */
  private List<Object> deletedUpTo = List.of();

  private boolean mainClaimed;

  /** In the last commit. SQLite reports one failed read as corruption, so that proves nothing. */
  private boolean hasMetCorruption;

  /**
   * Views load through {@code shared}, so that they do not race to create the catalog. Readers
   * begin at {@code main}'s catalog, so it is created first even if the view is not kept there.
   */
  SqlViewStore(WriterConnection own, WriterConnection shared, WriterConnection main, Table table) {
    this.own = own;
    this.shared = shared;
    this.main = main;
    this.mainClaimed = main.equals(shared);
    this.view = table.name();
    this.rows = new RowTable(table, own.dialect());
    this.takeover = new TakeoverCheck(table, own.dialect());
  }

  @Override
  public ViewState load(String clusterId) {
    if (!mainClaimed) {
      main.update(sql -> main.claim(sql, clusterId));
      mainClaimed = true;
    }
    Loaded loaded = inTurn(shared, sql -> load(sql, clusterId));
    if (loaded.isCorrupt) {
      truncate();
      loaded = inTurn(shared, sql -> load(sql, clusterId));
    }
    if (loaded.isCorrupt) {
      throw new IllegalStateException(view + " has a corrupt page again");
    }
    if (loaded.misfit != null) {
      throw new IllegalStateException(loaded.misfit);
    }
    return loaded.state;
  }

  private Loaded load(Sql sql, String clusterId) throws SQLException {
    shared.claim(sql, clusterId);
    Catalog catalog = new Catalog(sql, view);
    if (!rows.exists(sql)) {
      rows.create(sql);
      catalog.startOver();
    }
    ViewState state = Catalog.state(catalog.generations(true), sql.nowMs());
    String misfit = rows.misfit(sql);
    Generation newest = state.newest();
    if (newest != null) {
      catalog.copyDefinition(newest.definition());
    }
    if (misfit != null && newest != null && state.isIdle() && !misfit.equals(state.problem())) {
      catalog.setProblem(newest.number(), misfit);
    }
    return new Loaded(state, misfit, own.dialect().canTruncate() && catalog.isCorrupt(false));
  }

  private void truncate() {
    explainCorrupt("is rebuilt once the transactions that have read it have ended");
    try {
      own.update(
          sql -> {
            Catalog catalog = new Catalog(sql, view);
            if (catalog.isCorrupt(true)) {
              catalog.markCorrupt();
              long newest = catalog.generations(true).getLast().generation().number();
              new PageRepair(sql).emptyView(view, newest);
              catalog.noteTruncated();
            }
          });
    } catch (DatabaseException e) {
      explainCorrupt("could not be emptied: " + Texts.escape(String.valueOf(e.getMessage())));
      throw e;
    }
  }

  private void explainCorrupt(String outlook) {
    String problem = view + " has a corrupt page, and " + outlook;
    own.update(sql -> new Catalog(sql, view).setProblemOfCorrupt(problem));
  }

  /** A corrupt page would trouble every generation, so it stops each mirror until it is gone. */
  private DatabaseException noted(DatabaseException failure) {
    if (failure.isCorruption() && own.dialect().canTruncate()) {
      own.update(
          sql -> {
            if (new PageRepair(sql).mayBeInView(failure, view)) {
              new Catalog(sql, view).markCorrupt();
            }
          });
    }
    return failure;
  }

  @Override
  public void startBuild(String definition) {
    try {
      own.update(sql -> new Catalog(sql, view).startBuild(definition));
    } catch (DatabaseException e) {
      throw noted(e);
    }
  }

  @Override
  public boolean hasHad(String definition) {
    return own.transact(sql -> new Catalog(sql, view).hasHad(definition));
  }

  @Override
  public String copiedDefinition() {
    return own.transact(sql -> new Catalog(sql, view).copiedDefinition());
  }

  @Override
  public long highest(String column) {
    String query =
        "SELECT max(\"%s\") FROM %2$s WHERE generation = (SELECT max(generation) FROM %2$s)"
            .formatted(column, RowTable.nameFor(view));
    try {
      return own.transact(sql -> sql.query(query, row -> row.getLong(1)).getFirst());
    } catch (DatabaseException e) {
      throw noted(e);
    }
  }

  @Override
  public boolean commit(Generation expected, Generation next, List<ViewRow> changes) {
    try {
      boolean committed = commitIfSound(expected, next, changes);
      hasMetCorruption = false;
      return committed;
    } catch (DatabaseException e) {
      boolean isRepeated = hasMetCorruption && e.isCorruption();
      hasMetCorruption = e.isCorruption();
      if (isRepeated && !own.dialect().canTruncate() && expected.published()) {
        own.update(sql -> new Catalog(sql, view).markDamaged(expected.number()));
      }
      throw noted(e);
    }
  }

  private boolean commitIfSound(Generation expected, Generation next, List<ViewRow> changes) {
    Generation replaced = own.dialect().canTruncate() ? takeover.damagedBeside(expected) : null;
    if (replaced != null) {
      LOG.error("{} is damaged, and is withdrawn while it is rebuilt", view);
      own.update(sql -> new Catalog(sql, view).giveUp(replaced));
    }
    Outcome outcome = Outcome.REWRITTEN;
    for (int tries = 0; outcome == Outcome.REWRITTEN && tries < 2; tries++) {
      String damage = damageOf(expected);
      if (damage != null) {
        LOG.error("{}", damage);
        own.update(sql -> new Catalog(sql, view).giveUp(expected));
        return false;
      }
      outcome = write(expected, next, changes);
      if (outcome == Outcome.REWRITTEN) {
        takeover.distrust(expected);
      }
    }
    if (outcome == Outcome.COMMITTED) {
      takeover.moved();
    }
    return outcome == Outcome.COMMITTED;
  }

  private @Nullable String damageOf(Generation generation) {
    try {
      return takeover.damage(generation);
    } catch (DatabaseException e) {
      throw own.mended(e);
    }
  }

  private Outcome write(Generation expected, Generation next, List<ViewRow> changes) {
    return inTurn(
        own,
        sql -> {
          Catalog catalog = new Catalog(sql, view);
          String version = catalog.versionOf(expected.number(), true);
          if (!catalog.advance(expected, next)) {
            sql.connection().rollback();
            return Outcome.FENCED;
          }
          Stamp found = new Stamp(version, rows.lastKey(sql, expected.number()));
          if (!takeover.stampsOf(expected).contains(found)) {
            sql.connection().rollback();
            return Outcome.REWRITTEN;
          }
          // A mirror of format 4 would spoil the new checksum, and may commit until this moves on.
          Checksum renewal = takeover.renewalAt(expected);
          if (renewal != null && !next.standsWith(expected)) {
            catalog.renewChecksum(next.number(), renewal);
          }
          Checksum change = new Checksum(next.index() - expected.index());
          rows.apply(sql, next.number(), changes, change);
          catalog.addToChecksum(next.number(), change);
          takeover.movingTo(
              next,
              new Stamp(
                  catalog.versionOf(next.number(), false),
                  changes.isEmpty() ? found.lastKey() : rows.lastKey(sql, next.number())));
          return Outcome.COMMITTED;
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
    try {
      return own.transact(this::deleteRetired);
    } catch (DatabaseException e) {
      throw noted(e);
    }
  }

  private boolean deleteRetired(Sql sql) throws SQLException {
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
  }
}
