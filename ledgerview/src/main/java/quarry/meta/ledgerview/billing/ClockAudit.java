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
  private static final long ARCHIVE_RETRY_MS = 10_000;

  private final OutsideClock clock;
  private final @Nullable LogArchive archive;
  private final MeterEvents events;
  private WitnessedTime witnessed;

  /** Time that is disputed only because the archive could not be read. */
  private @Nullable Dispute unheard;

  /** By the log's time. */
  private long askedAtMs;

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

  WitnessedTime toStore() {
    return clock.withLaterDisputes(witnessed);
  }

  void stored() {
    clock.stored();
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

  /** The meter has applied the entries up to this index. */
  void onReached(long index) {
    take(clock.reached(witnessed, index));
  }

  void onCaughtUp(long lastIndex, long lastEntryMs) {
    take(clock.compare(witnessed, lastIndex, lastEntryMs));
  }

  private void take(WitnessedTime found) {
    WitnessedTime before = witnessed;
    witnessed = found;
    if (!before.isDisputed() && !found.disputes().equals(before.disputes())) {
      warn("the log's time differs from what this machine's clock shows", before.agreedMs());
    }
    if (archive == null || found.agreedMs() == before.agreedMs()) {
      return;
    }
    if (before.isUnwatchedAt(found.agreedMs())) {
      askArchive(archive, new Dispute(before.agreedMs(), found.agreedMs()));
    } else if (unheard != null && Math.abs(found.agreedMs() - askedAtMs) >= ARCHIVE_RETRY_MS) {
      askArchive(archive, unheard);
    }
  }

  /**
   * The archiver may have seen an error that began and ended while no mirror ran. Until it can
   * tell, all of that time is disputed.
   */
  private void askArchive(LogArchive from, Dispute unwatched) {
    askedAtMs = witnessed.agreedMs();
    List<Dispute> disputes;
    try {
      disputes = from.disputes();
    } catch (RuntimeException e) {
      if (!unwatched.equals(unheard)) {
        WitnessedTime before = witnessed;
        witnessed = before.with(unwatched);
        // One that joins another dispute cannot be told from it, and waits for an operator too.
        unheard = witnessed.disputes().size() > before.disputes().size() ? unwatched : null;
        warn(
            "the archive cannot tell what its clock saw meanwhile (%s)".formatted(e.getMessage()),
            unwatched.fromMs());
      }
      return;
    }
    if (unwatched.equals(unheard)) {
      witnessed = witnessed.without(unwatched);
      unheard = null;
    }
    for (Dispute seen : disputes) {
      if (seen.fromMs() < unwatched.toMs() && seen.toMs() > unwatched.fromMs()) {
        long fromMs = Math.max(unwatched.fromMs(), seen.fromMs());
        witnessed = witnessed.with(new Dispute(fromMs, Math.min(unwatched.toMs(), seen.toMs())));
        warn("the archiver's clock disputed the log's time", fromMs);
      }
    }
  }

  private void warn(String cause, long sinceMs) {
    events.warned(
        "%s, so periods from %s on are provisional. See \"A clock is wrong\" in the runbook"
            .formatted(cause, Instant.ofEpochMilli(sinceMs)));
  }
}
