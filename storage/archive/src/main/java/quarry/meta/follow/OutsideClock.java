package quarry.meta.follow;

import java.util.List;
import quarry.meta.protocol.ClockDoubt;

/**
 * A clock that no voter owns, against which a reader of the log checks the log's time. The voters
 * record the steps of their own clocks, but cannot see a drift, or an error that begins while all
 * of them are down.
 */
public interface OutsideClock {
  long millis();

  /**
   * Adds a comparison to what is known. The reader calls this whenever it has read the whole log.
   *
   * @param lastEntryMs the time of the log's last entry
   */
  WitnessedTime compare(WitnessedTime known, long lastEntryMs);

  /** Adds what follows from the steps that the voters have recorded. */
  WitnessedTime afterSteps(WitnessedTime known, List<ClockDoubt> doubts);
}
