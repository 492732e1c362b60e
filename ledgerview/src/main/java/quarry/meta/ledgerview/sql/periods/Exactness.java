package quarry.meta.ledgerview.sql.periods;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.protocol.ClockDoubt;

/**
 * The rule by which every tool judges a period: it is exact if and only if one log served all of
 * it, every entry was read, the cluster does not doubt its times, and a mirror's clock has
 * confirmed them. The SQL views' {@code complete} is the same rule, for readers who have only the
 * database.
 */
public final class Exactness {
  /** A reason why a period is not exact. */
  public enum Flaw {
    /** An entry was missed or misread, or another log may have served a part of it. */
    INCOMPLETE("incomplete"),
    CLOSED_EARLY("closed early by a wrong clock"),
    /** A doubt that may yet be lifted. */
    PROVISIONAL(
        "provisional (the log's time has jumped; see `quarry-meta status`, and \"A clock is"
            + " wrong\" in the runbook)"),
    UNCONFIRMED(
        "provisional (the mirror's clock has not confirmed the log's time; see \"A clock is wrong\""
            + " in the runbook)"),
    /** The marks from which the other flaws are read have been changed. */
    DAMAGED("damaged");

    private final String description;

    Flaw(String description) {
      this.description = description;
    }

    /** Completes "the period is". */
    public String description() {
      return description;
    }
  }

  /** {@link #touches} for a row of {@code ledgerview_periods}, with the same two parameters. */
  static final String TOUCHES = "? < end_ms AND start_ms <= ?";

  private Exactness() {}

  /**
   * Empty if the period is exact.
   *
   * @param doubts any that the database may not have heard of, such as an archive's
   */
  public static Set<Flaw> flaws(StoredPeriod stored, List<ClockDoubt> doubts) {
    ClosedPeriod period = stored.period();
    List<ClockDoubt> touching =
        doubts.stream()
            .filter(d -> touches(d.fromMs(), d.isOpen() ? Long.MAX_VALUE : d.toMs(), period))
            .toList();
    Set<Flaw> flaws = EnumSet.noneOf(Flaw.class);
    if (!period.complete()) {
      flaws.add(Flaw.INCOMPLETE);
    }
    if (stored.closedEarly() || touching.stream().anyMatch(doubt -> !doubt.isOpen())) {
      flaws.add(Flaw.CLOSED_EARLY);
    } else if (stored.provisional() || !touching.isEmpty()) {
      flaws.add(Flaw.PROVISIONAL);
    }
    if (stored.unconfirmed() && !stored.closedEarly()) {
      flaws.add(Flaw.UNCONFIRMED);
    }
    if (!stored.marksFit()) {
      flaws.add(Flaw.DAMAGED);
    }
    return flaws;
  }

  /** Whether a doubt of this span may have misdated an entry of the period, or its end. */
  private static boolean touches(long fromMs, long toMs, ClosedPeriod period) {
    return fromMs < period.endMs() && period.startMs() <= toMs;
  }
}
