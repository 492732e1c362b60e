package quarry.meta.ledgerview.host;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/**
 * Reads the totals back beside the mirrors, and marks those that are damaged, which their mirror
 * then rebuilds. It begins at once, since files are replaced while no mirror runs.
 */
public final class ChecksumAudit {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");
  private static final Duration INTERVAL = Duration.ofHours(1);
  private static final Duration RETRY = Duration.ofSeconds(5);

  private final Database database;
  private final List<Table> totals;

  public ChecksumAudit(Database database, List<View> views) {
    this.database = database;
    this.totals =
        views.stream().map(View::table).filter(t -> t.kind() == Table.Kind.TOTALS).toList();
  }

  /** Returns only by throwing. */
  void repeat() throws InterruptedException {
    while (true) {
      Duration pause = INTERVAL;
      try {
        totals.forEach(this::check);
      } catch (RuntimeException e) {
        // The mirrors report a database that is down, wrong or not there yet.
        LOG.debug("The totals cannot be checked", e);
        pause = RETRY;
      }
      Thread.sleep(pause);
    }
  }

  /** Checks one view, in a snapshot that lasts no longer than that. */
  public void check(Table table) {
    try (DatabaseSnapshot snapshot = database.read()) {
      if (!snapshot.isPublished(table.name())) {
        return;
      }
      RowCursor rows =
          snapshot.rows(
              table,
              damage -> {
                LOG.error("{}", damage);
                database.markDamaged(table.name(), snapshot.published(table.name()).number());
              });
      while (rows.next() != null && !Thread.currentThread().isInterrupted()) {
        // The cursor checks the rows as they pass.
      }
    }
  }
}
