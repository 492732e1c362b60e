package quarry.meta.ledgerview.host;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.view.AdaptableView;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/**
 * Reads the views back beside the mirrors, and withdraws those that are damaged, which their mirror
 * then rebuilds.
 */
public final class ChecksumAudit {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");

  /** Time enough for the mirrors to create the tables. */
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(5);

  /** Also the shortest pause between two checks of one view. */
  private static final Duration ROUND = Duration.ofSeconds(10);

  /** Rows are checked as often as a hundredth of the time allows, within the limits below. */
  private static final int PAUSE_PER_CHECK = 100;

  private static final Duration TOTALS_PAUSE = Duration.ofHours(1);

  /** A table with a row per object takes far longer to read, and so may the closed periods. */
  private static final Duration LONGEST_PAUSE = Duration.ofDays(1);

  private static final Duration RETRY_PAUSE = Duration.ofMinutes(1);

  private final Database database;
  private final List<View> views;

  public ChecksumAudit(Database database, List<View> views) {
    this.database = database;
    this.views = List.copyOf(views);
  }

  /** Returns only by throwing. */
  void repeat() throws InterruptedException {
    Map<View, Long> dueNanos = new LinkedHashMap<>();
    for (View view : views) {
      dueNanos.put(view, System.nanoTime());
    }
    Thread.sleep(FIRST_PAUSE);
    while (true) {
      for (Map.Entry<View, Long> due : dueNanos.entrySet()) {
        if (System.nanoTime() - due.getValue() >= 0) {
          due.setValue(checkAndPlan(due.getKey()));
        }
      }
      Thread.sleep(ROUND);
    }
  }

  /** Returns when the next check is due. */
  private long checkAndPlan(View view) {
    long began = System.nanoTime();
    boolean isChecked = tryToCheck(view);
    long now = System.nanoTime();
    if (!isChecked) {
      return now + RETRY_PAUSE.toNanos();
    }
    return now + pauseAfter(now - began, isTotals(view)).toNanos();
  }

  static Duration pauseAfter(long checkNanos, boolean ofTotals) {
    Duration longest = ofTotals ? TOTALS_PAUSE : LONGEST_PAUSE;
    return Duration.ofNanos(
        Math.clamp(PAUSE_PER_CHECK * checkNanos, ROUND.toNanos(), longest.toNanos()));
  }

  private static boolean isTotals(View view) {
    return view.table().kind() == Table.Kind.TOTALS;
  }

  private boolean tryToCheck(View view) {
    try {
      check(view);
      return true;
    } catch (RuntimeException e) {
      LOG.warn("{} cannot be checked for damage: {}", view.table().name(), e.getMessage());
      return false;
    }
  }

  /**
   * Checks one view, in a snapshot that lasts no longer than that. Rows of another definition may
   * have other columns, and are left to the mirror that has it.
   */
  public void check(View view) {
    try {
      check(view, false);
    } catch (DatabaseException e) {
      if (!e.isCorruption()) {
        throw e;
      }
      // SQLite reports one failed read as corruption, so only a second connection's word counts.
      check(view, true);
    }
  }

  private void check(View view, boolean believesCorruption) {
    String name = view.table().name();
    try (DatabaseSnapshot snapshot = database.read()) {
      if (!snapshot.isVouchedFor(name)) {
        return;
      }
      Generation stored = snapshot.published(name);
      if (!AdaptableView.adapt(view, stored.definition())
          .definition()
          .equals(stored.definition())) {
        return;
      }
      Consumer<String> withdraw =
          damage -> {
            LOG.error("{}", damage);
            database.markDamaged(name, stored.number());
          };
      try {
        RowCursor rows = snapshot.rows(view.table(), withdraw);
        while (rows.next() != null && !Thread.currentThread().isInterrupted()) {
          // The cursor checks the rows as they pass.
        }
      } catch (DatabaseException e) {
        if (!e.isCorruption() || !believesCorruption) {
          throw e;
        }
        withdraw.accept(name + " has a corrupt page: " + e.getMessage());
      }
    }
  }
}
