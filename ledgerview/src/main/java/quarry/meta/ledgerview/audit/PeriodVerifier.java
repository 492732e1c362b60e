package quarry.meta.ledgerview.audit;

import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.ledgerview.audit.ArchivedUsage.Amounts;
import quarry.meta.ledgerview.billing.ClockCheck;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.periods.Exactness;
import quarry.meta.ledgerview.sql.periods.PeriodTables;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.wire.ChangeEntry;

/**
 * Recomputes closed periods from an archive alone, by another road than the meter's: what was held
 * at the start counts for the whole period, and each change for the rest of it. Consecutive periods
 * share one pass over the archive. For one thread.
 */
public final class PeriodVerifier implements Closeable {
  /**
   * What became of one period.
   *
   * @param unchecked why the archive cannot tell; null if it was recomputed
   * @param damage what is wrong with the period besides its rows; null if nothing
   */
  public record Outcome(
      @Nullable String unchecked, @Nullable String damage, List<Verifier.Difference> differences) {

    public boolean agrees() {
      return unchecked == null && damage == null && differences.isEmpty();
    }
  }

  /**
   * A period's rows, from the entries between two indexes.
   *
   * @param timesFit whether those are exactly the entries of its time
   */
  record Recomputed(long afterIndex, long lastIndex, PeriodUsage usage, boolean timesFit) {}

  /** Says why the archive cannot give a period's sums. */
  static final class Unproved extends Exception {
    private static final long serialVersionUID = 1;

    Unproved(String reason) {
      super(reason, null, false, false);
    }
  }

  /** Why the archive cannot give such a period's true sums. */
  public static final String CLOSED_EARLY =
      "it was closed early by a wrong clock, so the true times of its writes are unknown";

  private final Archive archive;
  private final List<ClockDoubt> doubts;
  private final ArchivedUsage usage;
  private long replays;

  public PeriodVerifier(Archive archive) {
    this(archive, List.of());
  }

  /** With what a mirror has found out about the archive's doubts. */
  public PeriodVerifier(Archive archive, List<ClockCheck> checks) {
    this.archive = archive;
    this.doubts = ClockCheck.narrow(archive.clockDoubts(), checks);
    this.usage = new ArchivedUsage(archive);
  }

  /**
   * A complete period must cover exactly the entries that it names. An incomplete one is compared
   * with all that was held in its time, which shows what it missed.
   */
  public Outcome verify(StoredPeriod stored, PeriodUsage rows) throws IOException {
    return compare(stored, rows, false);
  }

  /** The same for a period of a database, whose time may be that of a cluster since replaced. */
  public Outcome verify(PeriodTables periods, StoredPeriod stored, PeriodUsage rows)
      throws IOException {
    return compare(stored, rows, isLeftFromArchivedLog(periods, stored));
  }

  boolean isLeftFromArchivedLog(PeriodTables periods, StoredPeriod stored) {
    return !stored.period().complete()
        && periods.isLeftFrom(stored, archive.clusterId(), archive.historyId());
  }

  private Outcome compare(StoredPeriod stored, PeriodUsage rows, boolean isLeft)
      throws IOException {
    boolean complete = stored.period().complete();
    try {
      Recomputed truth = recompute(stored, isLeft);
      String damage = null;
      if (complete && !truth.timesFit()) {
        damage = "its indexes are not those of the entries of its time";
      } else if (!stored.matches(rows)) {
        damage = "it does not match the checksum that it was closed with";
      }
      List<Verifier.Difference> differences =
          differences(PeriodUsage.ROWS, rows.rows(), truth.usage().rows(), complete);
      differences.addAll(
          differences(
              PeriodUsage.OWNER_ROWS, rows.ownerRows(), truth.usage().ownerRows(), complete));
      return new Outcome(null, damage, differences);
    } catch (Unproved e) {
      return new Outcome(e.getMessage(), null, List.of());
    }
  }

  /** Gives what the archive has for a period. {@code isLeft} is {@link #isLeftFromArchivedLog}. */
  Recomputed recompute(StoredPeriod stored, boolean isLeft) throws IOException, Unproved {
    ClosedPeriod period = stored.period();
    if (!isLeft
        && (!stored.clusterId().equals(archive.clusterId())
            || (period.historyId() != 0 && period.historyId() != archive.historyId()))) {
      throw new Unproved("it is of another history, of cluster " + stored.clusterId());
    } else if (stored.provisional()) {
      throw new Unproved("the voters' clocks have stepped, and nobody has confirmed their time");
    } else if (stored.unconfirmed() && !stored.closedEarly()) {
      throw new Unproved("the mirror's clock has not confirmed its times");
    } else if (period.complete()) {
      return sum(period, period.firstIndex() - 1, period.lastIndex());
    } else if (archive.witnessed().disputes(period.startMs(), period.endMs())) {
      throw new Unproved("the archiver's clock disputed its times");
    } else if (isMisdated(stored)) {
      throw new Unproved(CLOSED_EARLY);
    }
    long afterIndex = indexAt(period.startMs() - 1);
    long lastIndex = indexAt(period.endMs() - 1);
    // The mirror's clock has confirmed only the log that it read then.
    if (isLeft && !archive.witnessed().confirms(period.startMs(), period.endMs())) {
      throw new Unproved("the archiver's clock has not confirmed its times");
    }
    return sum(period, afterIndex, lastIndex);
  }

  /**
   * Whether a wrong clock may have dated the period's entries. The database may not know: it can be
   * behind the archive, or have left its cluster.
   */
  public boolean isMisdated(StoredPeriod stored) {
    ClosedPeriod period = stored.period();
    Set<Exactness.Flaw> flaws = Exactness.flaws(stored, doubts);
    return flaws.contains(Exactness.Flaw.CLOSED_EARLY)
        || flaws.contains(Exactness.Flaw.PROVISIONAL)
        || flaws.contains(Exactness.Flaw.UNCONFIRMED)
        || archive.witnessed().disputes(period.startMs(), period.endMs())
        || (period.complete() && archive.wasResetBefore(period.endMs(), period.lastIndex() + 1));
  }

  /**
   * Whether a period's sums, though they may agree with the archive's, prove no bill: it is
   * misdated, and none of the others has measured its time again.
   */
  public boolean leavesTimeUnproved(StoredPeriod stored, List<StoredPeriod> others) {
    return isMisdated(stored)
        && others.stream()
            .noneMatch(
                other ->
                    other.period().startMs() <= stored.period().startMs()
                        && other.period().endMs() >= stored.period().endMs()
                        && !other.equals(stored)
                        && !other.closedEarly()
                        && !(other.period().complete() && isMisdated(other)));
  }

  private long indexAt(long timeMs) throws IOException, Unproved {
    try {
      return archive.indexAt(timeMs);
    } catch (IllegalArgumentException notHeld) {
      throw new Unproved(String.valueOf(notHeld.getMessage()));
    }
  }

  private Recomputed sum(ClosedPeriod period, long afterIndex, long lastIndex)
      throws IOException, Unproved {
    Unproved lacksEntries =
        new Unproved("the archive does not hold every entry up to " + (lastIndex + 1));
    // Asked first, since it costs no reading.
    if (archive
        .gapAfter(afterIndex)
        .filter(gap -> gap.from().index() >= afterIndex && gap.from().index() <= lastIndex)
        .isPresent()) {
      throw lacksEntries;
    } else if (!usage.moveTo(afterIndex)) {
      throw new Unproved("the archive does not hold index " + afterIndex);
    }
    replays++;
    Map<List<Object>, Amounts> sums = new HashMap<>();
    usage
        .held()
        .forEach((key, held) -> sums.put(key, held.times(period.endMs() - period.startMs())));

    boolean timesFit = usage.timeMs() < period.startMs();
    long nowMs = period.startMs();
    MisdatedWrites misdated = new MisdatedWrites(period.startMs());
    ChangeEntry entry;
    while ((entry = usage.peek()) != null && entry.getIndex() <= lastIndex) {
      // A node of release 0.1.0 did not show a mirror the entries without changes.
      timesFit &=
          entry.getChangesCount() == 0
              || (entry.getTimeMs() >= nowMs && entry.getTimeMs() < period.endMs());
      if (!period.complete() && misdated.areShownBy(entry)) {
        throw new Unproved(
            "writes before the reset at index %d may be dated by a wrong clock, so their true times"
                    .formatted(entry.getIndex())
                + " are unknown");
      }
      nowMs = Math.clamp(entry.getTimeMs(), period.startMs(), period.endMs());
      long restMs = period.endMs() - nowMs;
      usage.take((key, added) -> sums.merge(key, added.times(restMs), Amounts::plus));
    }
    if (entry == null) {
      throw lacksEntries;
    }
    PeriodUsage rows =
        new PeriodUsage(
            period,
            rowsOf(PeriodUsage.ROWS, sums, sum -> sum.objects().add(sum.bytes())),
            rowsOf(PeriodUsage.OWNER_ROWS, sums, Amounts::bytes));
    return new Recomputed(
        afterIndex, lastIndex, rows, timesFit && entry.getTimeMs() >= period.endMs());
  }

  /** The sums that have a table's key, unless the given amount is 0. */
  private static List<ViewRow> rowsOf(
      Table table, Map<List<Object>, Amounts> sums, Function<Amounts, BigInteger> amount) {
    return sums.entrySet().stream()
        .filter(sum -> sum.getKey().size() == table.key().size())
        .filter(sum -> amount.apply(sum.getValue()).signum() != 0)
        .map(sum -> new ViewRow(sum.getKey(), List.of(ViewRow.narrow(sum.getValue().bytes()))))
        .sorted((a, b) -> ViewRow.compareKeys(a.key(), b.key()))
        .toList();
  }

  /** After a failure, so that the next period is read afresh from its base. */
  void forgetPosition() throws IOException {
    usage.close();
  }

  /** How many periods' entries it has read. The others were refused at little cost. */
  long replays() {
    return replays;
  }

  private static List<Verifier.Difference> differences(
      Table table, List<ViewRow> rows, List<ViewRow> expected, boolean complete) {
    RowPairs pairs = new RowPairs(RowCursor.of(rows.iterator()), RowCursor.of(expected.iterator()));
    List<Verifier.Difference> differences = new ArrayList<>();
    for (RowPairs.Pair pair = pairs.next(); pair != null; pair = pairs.next()) {
      ViewRow stored = pair.left();
      // An incomplete period has a row for each account that may have held something.
      boolean isMarker =
          !complete && pair.right() == null && stored != null && stored.values().contains(0L);
      if (!isMarker && !Objects.equals(stored, pair.right())) {
        differences.add(new Verifier.Difference(table, stored, pair.right()));
      }
    }
    return differences;
  }

  @Override
  public void close() throws IOException {
    usage.close();
  }
}
