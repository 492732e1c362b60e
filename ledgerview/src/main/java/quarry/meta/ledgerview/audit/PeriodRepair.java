package quarry.meta.ledgerview.audit;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ChangeReader;
import quarry.meta.client.ChangePages;
import quarry.meta.ledgerview.audit.PeriodVerifier.Recomputed;
import quarry.meta.ledgerview.audit.PeriodVerifier.Unproved;
import quarry.meta.ledgerview.billing.ClockCheck;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.Gap;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.AdoptionTable.Served;
import quarry.meta.ledgerview.sql.periods.PeriodTables;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.protocol.wire.ChangeEntry;

/**
 * Completes the incomplete periods whose sums an archive proves. It needs no cluster and nothing of
 * the meter's, so it does not matter how a period came to be incomplete. For one thread.
 */
public final class PeriodRepair {
  /**
   * What became of an incomplete period.
   *
   * @param problem why it stays incomplete, or null if it is complete now
   */
  public record Result(ClosedPeriod period, @Nullable String problem) {}

  private record Candidate(
      StoredPeriod stored, boolean isLeft, boolean mayPrecedeLog, boolean needsHash) {}

  private final Database database;
  private final Served served;

  /** Those that were read in vain. That takes long, and would end the same way again. */
  private final Set<StoredPeriod> hopeless = new HashSet<>();

  public PeriodRepair(Database database) {
    this(database, Long.MAX_VALUE);
  }

  /** With an operator's word that the archive's log alone has served callers since this time. */
  public PeriodRepair(Database database, long servedSinceMs) {
    this(database, new Served(servedSinceMs, Long.MIN_VALUE));
  }

  public PeriodRepair(Database database, Served served) {
    this.served = served;
    this.database = database;
  }

  /**
   * Tries each incomplete period, in a transaction of its own. Mirrors may be running.
   *
   * @throws IOException the first failure to read the archive, once every period has been tried
   */
  public void run(Archive archive, Consumer<Result> results) throws IOException {
    database.mendEvidence();
    IOException failure = null;
    try (PeriodVerifier verifier = new PeriodVerifier(archive, clockChecks())) {
      for (Candidate candidate : candidates(verifier, archive.clusterId())) {
        StoredPeriod stored = candidate.stored();
        long replays = verifier.replays();
        String problem = null;
        try {
          if (candidate.needsHash() && !holdsEndOfGap(archive, stored.period())) {
            throw new Unproved(
                "the logs before and after `adopt` have the same ids, and nothing shows which this"
                    + " archive holds. If its log took the writes, say since when with"
                    + " --served-since");
          }
          PeriodUsage proved =
              completed(archive, candidate, verifier.recompute(stored, candidate.isLeft()));
          if (!database.completePeriod(stored, proved, archive.clusterId(), served)) {
            problem =
                "it was changed meanwhile, or another cluster may have served it before `adopt`."
                    + " Find out when callers moved, and give that time as --served-until with the"
                    + " old archive, or as --served-since with the new one";
            hopeless.add(stored);
          }
        } catch (Unproved e) {
          problem = e.getMessage();
          if (verifier.replays() > replays) {
            hopeless.add(stored);
          }
        } catch (IOException e) {
          failure = failure == null ? e : failure;
          problem = "the archive cannot be read: " + e.getMessage();
          verifier.forgetPosition();
        }
        results.accept(new Result(stored.period(), problem));
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private boolean holdsEndOfGap(Archive archive, ClosedPeriod period) throws IOException {
    Gap.End end = database.endOfGapIn(period).orElse(null);
    if (end == null || end.hash() == 0 || !archive.holdsChangesAfter(end.hashIndex() - 1)) {
      return false;
    }
    try (ChangeReader reader = archive.changesAfter(end.hashIndex() - 1)) {
      return Stream.ofNullable(reader.next())
          .flatMap(page -> ChangePages.allEntries(page).stream())
          .anyMatch(entry -> entry.getHash() == end.hash());
    }
  }

  private List<ClockCheck> clockChecks() {
    try (DatabaseSnapshot snapshot = database.read()) {
      return snapshot.periods().clockChecks();
    }
  }

  /** The snapshot is closed before the archive is read, since it would make SQLite's log grow. */
  private List<Candidate> candidates(PeriodVerifier verifier, String clusterId) {
    try (DatabaseSnapshot snapshot = database.read()) {
      PeriodTables periods = snapshot.periods();
      return periods.incomplete().stream()
          .filter(stored -> !hopeless.contains(stored))
          .map(
              stored ->
                  new Candidate(
                      stored,
                      verifier.isLeftFromArchivedLog(periods, stored)
                          || stored.period().endMs() <= served.untilMs(),
                      periods.beginsOnlyLog(stored.period()),
                      periods.hasTwinOf(clusterId)
                          && !stored.withdrawn()
                          && stored.period().beginsBefore(served.sinceMs())))
          .toList();
    }
  }

  private static PeriodUsage completed(Archive archive, Candidate candidate, Recomputed truth)
      throws IOException, Unproved {
    if (!truth.timesFit()) {
      throw new Unproved("the log's time went back in it");
    }
    ClosedPeriod period = candidate.stored().period();
    boolean precedesLog = isBeforeFirstTime(archive, truth.afterIndex());
    if (precedesLog && !candidate.mayPrecedeLog()) {
      throw new Unproved("it begins before this log, when another cluster may have held objects");
    }
    // A bill goes by this index to know that nothing was stored earlier in the month.
    long firstIndex = precedesLog ? 1 : truth.afterIndex() + 1;
    return new PeriodUsage(
        new ClosedPeriod(
            period.number(),
            period.startMs(),
            period.endMs(),
            firstIndex,
            truth.lastIndex(),
            0,
            true,
            archive.historyId()),
        truth.usage().rows(),
        truth.usage().ownerRows());
  }

  private static boolean isBeforeFirstTime(Archive archive, long index) throws IOException {
    if (archive.start().index() != 0) {
      return false;
    }
    try (ArchivedUsage usage = new ArchivedUsage(archive)) {
      ChangeEntry first = usage.moveTo(0) ? usage.peek() : null;
      return first != null && first.getIndex() > index;
    }
  }
}
