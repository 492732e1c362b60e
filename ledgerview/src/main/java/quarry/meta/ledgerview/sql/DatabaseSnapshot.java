package quarry.meta.ledgerview.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.periods.Evidence;
import quarry.meta.ledgerview.sql.periods.MeterRow;
import quarry.meta.ledgerview.sql.periods.PeriodTables;
import quarry.meta.ledgerview.sql.views.Catalog;
import quarry.meta.ledgerview.sql.views.CheckedRows;
import quarry.meta.ledgerview.sql.views.RowTable;
import quarry.meta.ledgerview.sql.views.StoredGeneration;
import quarry.meta.ledgerview.view.Table;

/**
 * Each view as it was at one moment, read as any SQL reader would. An inventory that is kept apart
 * has a moment of its own. For one thread.
 */
public final class DatabaseSnapshot implements AutoCloseable {
  private final Dialect database;
  private final List<DatabaseLink> links = new ArrayList<>();
  private final Map<String, StoredGeneration> publishedRows = new HashMap<>();
  private final Map<String, ViewState> states = new TreeMap<>();
  private final Map<String, Sql> homes = new HashMap<>();
  private String clusterId = "";
  private @Nullable PeriodTables periods;
  private @Nullable ViewState meterProgress;
  private @Nullable MeterState meter;

  /** Null once it has been found whole, and in a format that keeps no copy of it. */
  private @Nullable Evidence unchecked;

  /** Why an inventory that is kept apart cannot be read. Only who needs it is told. */
  private @Nullable RuntimeException inventoryFailure;

  private DatabaseSnapshot(Dialect database) {
    this.database = database;
  }

  public static DatabaseSnapshot open(Dialect dialect) {
    DatabaseSnapshot snapshot = new DatabaseSnapshot(dialect);
    try {
      snapshot.add(dialect);
      Dialect inventory = dialect.inventory();
      if (inventory != null && inventory.mayExist()) {
        snapshot.addInventory(inventory);
      }
      return snapshot;
    } catch (RuntimeException e) {
      snapshot.close();
      throw e;
    }
  }

  /** The one history that its views are of. It is 0 if there is none, or they cannot be read. */
  public static long historyIdOf(Dialect dialect) {
    try (DatabaseSnapshot snapshot = open(dialect)) {
      long[] ids =
          snapshot.states().values().stream()
              .flatMap(view -> Stream.ofNullable(view.newest()))
              .mapToLong(generation -> generation.history().id())
              .filter(id -> id != 0)
              .distinct()
              .toArray();
      return ids.length == 1 ? ids[0] : 0;
    } catch (RuntimeException _) {
      return 0;
    }
  }

  private void addInventory(Dialect inventory) {
    try {
      add(inventory);
    } catch (DatabaseException | WrongDatabaseException e) {
      inventoryFailure = e;
    }
  }

  private void add(Dialect dialect) {
    try {
      DatabaseLink link = dialect.connectReader();
      links.add(link);
      link.begin();
      Sql sql = new Sql(link.jdbc(), dialect);
      Schema schema = new Schema(sql);
      if (links.size() == 1) {
        clusterId = schema.clusterId();
        if (schema.hasBilling()) {
          addBilling(sql);
        }
      } else if (schema.exists()) {
        schema.checkCluster(clusterId);
      } else {
        return; // A mirror is just creating it.
      }
      addViews(sql, schema.hasAdditions());
    } catch (SQLException e) {
      throw new DatabaseException(dialect, e);
    }
  }

  private void addBilling(Sql sql) throws SQLException {
    Schema schema = new Schema(sql);
    periods =
        new PeriodTables(sql, schema.hasTimeTables(), schema.hasDoubts(), schema.hasEvidence());
    unchecked = schema.hasEvidence() ? new Evidence(sql) : null;
    MeterRow row;
    try {
      row = MeterRow.read(sql);
    } catch (IllegalArgumentException impossibleLength) {
      if (unchecked != null) {
        unchecked.requireWhole();
      }
      throw impossibleLength;
    }
    if (row != null) {
      meterProgress = row.view(sql.nowMs());
      meter = row.state();
    }
  }

  /** A view counts if it has either its rows or its entry, so that the loss of one is noticed. */
  private void addViews(Sql sql, boolean hasAdditions) throws SQLException {
    Set<String> views =
        new TreeSet<>(
            sql.query("SELECT view_name FROM ledgerview_generations", row -> row.getString(1)));
    sql.tables().stream()
        .filter(table -> table.startsWith(RowTable.NAME_PREFIX))
        .forEach(table -> views.add(table.substring(RowTable.NAME_PREFIX.length())));
    long nowMs = sql.nowMs();
    for (String view : views) {
      List<StoredGeneration> generations = new Catalog(sql, view).generations(hasAdditions);
      states.put(view, Catalog.state(generations, nowMs));
      homes.put(view, sql);
      generations.stream()
          .filter(stored -> stored.generation().published())
          .forEach(stored -> publishedRows.put(view, stored));
    }
  }

  public String clusterId() {
    return clusterId;
  }

  /** Throws a {@link WrongDatabaseException} if the views are those of another cluster. */
  public void checkCluster(String offered) {
    WrongDatabaseException.checkCluster(database.toString(), clusterId, offered);
  }

  /** Every view's state, in order of name. */
  public Map<String, ViewState> states() {
    if (inventoryFailure != null) {
      throw inventoryFailure;
    }
    return states;
  }

  /** How far {@code usage_periods} has got; null if no mirror has ever kept it. */
  public @Nullable ViewState meterProgress() {
    return meterProgress;
  }

  /** Null likewise. */
  public @Nullable MeterState meter() {
    return meter;
  }

  /**
   * The closed periods. They can be read until the snapshot is closed. Throws if the {@link
   * Evidence} by which they are judged is damaged.
   */
  public PeriodTables periods() {
    if (periods == null) {
      throw new IllegalStateException(
          database + " has no billing periods yet; `ledgerview run` starts to measure them");
    }
    if (unchecked != null) {
      try {
        unchecked.requireWhole();
      } catch (SQLException e) {
        throw new DatabaseException(database, e);
      }
      unchecked = null;
    }
    return periods;
  }

  /** False for a database from before billing. */
  public boolean hasPeriods() {
    return periods != null;
  }

  /**
   * When the newest incomplete billing period ended, or 0. An end that a reset has undone would
   * keep the alert firing until then.
   */
  public long lastIncompletePeriodEndMs() {
    String query =
        """
        SELECT coalesce(max(end_ms), 0) FROM billing_periods p WHERE complete = 0 AND NOT EXISTS
          (SELECT 1 FROM ledgerview_time_resets r
           WHERE r.period > p.period AND r.to_ms > 0 AND r.to_ms < p.end_ms)
        """;
    try {
      return periods == null
          ? 0
          : new Sql(links.getFirst().jdbc(), database)
              .query(query, row -> row.getLong(1))
              .getFirst();
    } catch (SQLException e) {
      throw new DatabaseException(database, e);
    }
  }

  public boolean isPublished(String view) {
    ViewState state = states.containsKey(view) ? states.get(view) : states().get(view);
    return state != null && state.published() != null;
  }

  /** Whether the published rows have a checksum, and have not been found to fail it. */
  public boolean isVouchedFor(String view) {
    return isPublished(view) && stored(view).checksum() != null && !stored(view).damaged();
  }

  /**
   * The generation that readers see.
   *
   * @throws IllegalStateException if the view has not been built
   */
  public Generation published(String view) {
    return stored(view).generation();
  }

  private StoredGeneration stored(String view) {
    StoredGeneration stored = publishedRows.get(view);
    if (!isPublished(view) || stored == null) {
      throw new IllegalStateException(view + " has not been built; see `ledgerview status`");
    }
    return stored;
  }

  /**
   * Streams a view's published rows. The cursor lasts until the snapshot is closed. It throws at
   * its end if no mirror can have written them.
   */
  public RowCursor rows(Table table) {
    return rows(table, DatabaseSnapshot::refuse);
  }

  /** The same, but tells {@code onDamage} instead of throwing. */
  public RowCursor rows(Table table, Consumer<String> onDamage) {
    StoredGeneration stored = stored(table.name());
    Sql sql = Objects.requireNonNull(homes.get(table.name()));
    String query =
        stored.damaged()
            ? RowTable.selectGeneration(table, stored.generation().number())
            : RowTable.selectPublished(table);
    try {
      return CheckedRows.read(sql, query, table, stored, onDamage);
    } catch (SQLException e) {
      throw new DatabaseException(sql.dialect(), e);
    }
  }

  private static void refuse(String damage) {
    throw new IllegalStateException(damage + "; `ledgerview rebuild` repairs it");
  }

  @Override
  public void close() {
    for (DatabaseLink link : links) {
      try {
        link.close();
      } catch (SQLException e) {
        throw new DatabaseException(database, e);
      }
    }
  }
}
