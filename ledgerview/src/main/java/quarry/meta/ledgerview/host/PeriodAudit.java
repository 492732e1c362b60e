package quarry.meta.ledgerview.host;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.sql.Database;

/** Runs {@link Database#auditPeriods} beside the mirrors, since it reads every period. */
final class PeriodAudit {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");
  private static final Duration FIRST_PAUSE = Duration.ofMillis(500);
  private static final Duration LONGEST_RETRY_PAUSE = Duration.ofMinutes(1);

  private PeriodAudit() {}

  /** Returns only by throwing. */
  static void repeat(Database database) throws InterruptedException {
    List<String> reported = List.of();
    for (Duration pause = FIRST_PAUSE; ; ) {
      Thread.sleep(pause);
      long began = System.nanoTime();
      try {
        List<String> damaged = database.auditPeriods().stream().map(ClosedPeriod::span).toList();
        for (String span : damaged) {
          if (!reported.contains(span)) {
            LOG.error("The period from {} does not match its checksum", span);
          }
        }
        reported = damaged;
        pause = ChecksumAudit.pauseAfter(System.nanoTime() - began, false);
      } catch (RuntimeException e) {
        // The meter reports a database that is down, or has no tables yet.
        LOG.debug("The periods cannot be checked yet", e);
        pause = Duration.ofMillis(Math.min(2 * pause.toMillis(), LONGEST_RETRY_PAUSE.toMillis()));
      }
    }
  }
}
