package quarry.meta.ledgerview.billing;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.follow.WitnessedTime.Dispute;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.wire.ChangeEntry;

/** Checks the times that the meter reads against the mirror's clock. For one thread. */
final class ClockAudit {
  private final OutsideClock clock;
  private final @Nullable LogArchive archive;
  private final MeterEvents events;
  private WitnessedTime witnessed;

  ClockAudit(
      OutsideClock clock, WitnessedTime stored, @Nullable LogArchive archive, MeterEvents events) {
    this.clock = clock;
    this.witnessed = stored;
    this.archive = archive;
    this.events = events;
  }

  WitnessedTime witnessed() {
    return witnessed;
  }

  long wallMs() {
    return clock.millis();
  }

  /**
   * Whether the period lies in the future by this clock, and the voters saw theirs step to it. Its
   * rows are not kept, since a step of years would fill the database with them.
   */
  boolean isSkipped(ClosedPeriod period, ChangeEntry closing) {
    return period.startMs() > wallMs()
        && period.lastIndex() < period.firstIndex()
        && ClockDoubt.decode(ClockDoubt.setBy(closing)).stream().anyMatch(ClockDoubt::isOpen);
  }

  void onEntry(long timeMs) {
    witnessed = witnessed.atEntry(timeMs);
  }

  void onDoubts(List<ClockDoubt> doubts) {
    WitnessedTime before = witnessed;
    witnessed = clock.afterSteps(before, doubts);
    if (witnessed.disputes().size() > before.disputes().size()) {
      warn("the voters' clocks stepped while no mirror was comparing them", before.agreedMs());
    }
  }

  void onCaughtUp(long lastEntryMs) {
    WitnessedTime before = witnessed;
    witnessed = clock.compare(before, lastEntryMs);
    if (witnessed.isDisputed() && !before.isDisputed()) {
      warn(
          "the log's time is %s, but this machine's clock shows %s"
              .formatted(Instant.ofEpochMilli(lastEntryMs), Instant.ofEpochMilli(wallMs())),
          before.agreedMs());
    } else if (archive != null && before.isUnwatchedAt(witnessed.agreedMs())) {
      addArchiversDisputes(archive, before.agreedMs(), witnessed.agreedMs());
    }
  }

  /** The archiver may have seen an error that began and ended while no mirror ran. */
  private void addArchiversDisputes(LogArchive from, long sinceMs, long untilMs) {
    try {
      for (Dispute seen : from.disputes()) {
        if (seen.fromMs() < untilMs && seen.toMs() > sinceMs) {
          long fromMs = Math.max(sinceMs, seen.fromMs());
          witnessed = witnessed.with(new Dispute(fromMs, Math.min(untilMs, seen.toMs())));
          warn("the archiver's clock disputed the log's time", fromMs);
        }
      }
    } catch (RuntimeException e) {
      events.warned("the archive cannot tell what its clock saw meanwhile: " + e.getMessage());
    }
  }

  private void warn(String cause, long sinceMs) {
    events.warned(
        "%s, so periods from %s on are provisional. See \"A clock is wrong\" in the runbook"
            .formatted(cause, Instant.ofEpochMilli(sinceMs)));
  }
}
