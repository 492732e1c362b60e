package quarry.meta.ledgerview.billing;

import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Pacing;

/**
 * How a mirror measures periods.
 *
 * @param length null to keep the database's
 * @param archive null if there is none
 * @param pacing a commit is made every {@code batchMs}, and rows are staged {@code batchRows} at a
 *     time
 */
public record MeterOptions(
    @Nullable PeriodLength length, @Nullable LogArchive archive, Pacing pacing) {
  /** A part takes a few milliseconds, for which SQLite's one writer keeps the views waiting. */
  private static final Pacing PACING = new Pacing(Pacing.FETCH_INTERVAL_MS, 1000, 1000);

  public MeterOptions(@Nullable PeriodLength length, @Nullable LogArchive archive) {
    this(length, archive, PACING);
  }
}
