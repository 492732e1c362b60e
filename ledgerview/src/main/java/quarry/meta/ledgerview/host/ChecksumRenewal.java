package quarry.meta.ledgerview.host;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.sql.Database;

/** Runs {@link Database#renewChecksums} beside the mirrors, since it reads every old period. */
final class ChecksumRenewal {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");
  private static final Duration FIRST_PAUSE = Duration.ofMillis(500);

  /** A copy of an earlier format may be put back under a running mirror. */
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  private ChecksumRenewal() {}

  /** Returns only by throwing. */
  static void repeat(Database database) throws InterruptedException {
    for (Duration pause = FIRST_PAUSE; ; ) {
      Thread.sleep(pause);
      try {
        for (ClosedPeriod period : database.renewChecksums()) {
          LOG.error("The period from {} does not match its checksum", period.span());
        }
        pause = LONGEST_PAUSE;
      } catch (RuntimeException e) {
        // The meter reports a database that is down, or has no tables yet.
        LOG.debug("The periods' checksums cannot be renewed yet", e);
        pause = Duration.ofMillis(Math.min(2 * pause.toMillis(), LONGEST_PAUSE.toMillis()));
      }
    }
  }
}
