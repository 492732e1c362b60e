package quarry.meta.ledgerview.host;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import quarry.meta.client.ChangePages;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.Exactness;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;

/** Turns a database to a restored cluster, unless that is a mistake. */
public final class Adoption {
  /** What the operator says of the former cluster's clocks. */
  public enum OldClocks {
    /** A database with provisional periods is refused. */
    UNKNOWN,

    /** Provisional periods are marked for good. */
    WRONG,

    /** Likewise, and if the new cluster's time is behind the meter's, the meter's is wrong. */
    AHEAD,
    /** Provisional periods become exact, as {@code reset-time} would have made them. */
    RIGHT
  }

  private Adoption() {}

  /**
   * Returns false, with nothing changed, if the database belongs to the cluster's log already.
   *
   * @param from the cluster that the caller takes the database to mirror
   */
  public static boolean adopt(Database database, String from, SourceReader cluster) {
    return adopt(database, from, cluster, Long.MAX_VALUE, OldClocks.UNKNOWN);
  }

  /**
   * With an operator's word on what the database cannot know.
   *
   * @param servedSinceMs this cluster alone has served callers since this earlier time
   */
  public static boolean adopt(
      Database database, String from, SourceReader cluster, long servedSinceMs, OldClocks clocks) {
    String mirrored = database.clusterId();
    if (mirrored.equals(cluster.clusterId()) && isOfThisLog(database, cluster)) {
      return false;
    }
    if (!mirrored.equals(from)) {
      throw new IllegalArgumentException(
          "the database mirrors cluster %s, not %s".formatted(mirrored, from));
    }
    long clusterMs = timeOf(cluster);
    database.mendEvidence();
    long reachedMs = database.reachedMs();
    if (clocks != OldClocks.AHEAD && clusterMs < reachedMs - TimeStep.TOLERANCE_MS) {
      throw new IllegalStateException(
          ("the cluster's time is %s, but billing has reached %s. Set its voters' clocks, run"
                  + " `quarry-meta reset-time`, and adopt it again. If it is the old cluster's"
                  + " clocks that were wrong, add --old-clocks-were-ahead")
              .formatted(Instant.ofEpochMilli(clusterMs), Instant.ofEpochMilli(reachedMs)));
    }
    if (clocks == OldClocks.RIGHT) {
      database.confirmClocks(clusterMs);
    } else if (clocks == OldClocks.UNKNOWN) {
      requireNoneProvisional(database);
    }
    database.adopt(cluster.clusterId(), cluster.historyId(), Math.min(servedSinceMs, clusterMs));
    return true;
  }

  private static void requireNoneProvisional(Database database) {
    try (DatabaseSnapshot snapshot = database.read()) {
      if (!snapshot.hasPeriods()) {
        return;
      }
      List<StoredPeriod> provisional =
          snapshot.periods().between(Long.MIN_VALUE, Long.MAX_VALUE).stream()
              .filter(stored -> stored.flaws().contains(Exactness.Flaw.PROVISIONAL))
              .toList();
      if (!provisional.isEmpty()) {
        throw new IllegalStateException(
            ("the periods from %s to %s are provisional, because the old cluster's time jumped."
                    + " Check whether it was only down then. If its clocks were right, add"
                    + " --old-clocks-were-right to make them exact. If not, or if you cannot tell,"
                    + " add --old-clocks-were-wrong to mark them for good. Nothing has changed")
                .formatted(
                    Instant.ofEpochMilli(provisional.getFirst().period().startMs()),
                    Instant.ofEpochMilli(provisional.getLast().period().endMs())));
      }
    }
  }

  /** The time of the cluster's next entry, or else of its last. The latest of all if unknown. */
  private static long timeOf(SourceReader cluster) {
    long index = cluster.freshIndex();
    return lastTimeIn(cluster.changes(index, 0))
        .or(() -> lastTimeIn(cluster.resume(Math.max(0, index - 1), 0)))
        .orElse(Long.MAX_VALUE);
  }

  private static Optional<Long> lastTimeIn(SourceReader.Call<ChangePage> page) {
    try {
      return ChangePages.allEntries(page.get().body()).stream()
          .map(ChangeEntry::getTimeMs)
          .reduce((_, later) -> later);
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static boolean isOfThisLog(Database database, SourceReader cluster) {
    List<ViewState> views = new ArrayList<>();
    try (DatabaseSnapshot snapshot = database.read()) {
      views.addAll(snapshot.states().values());
      Stream.ofNullable(snapshot.meterProgress()).forEach(views::add);
    }
    return views.stream()
        .flatMap(view -> Stream.of(view.published(), view.building()))
        .filter(Objects::nonNull)
        .allMatch(generation -> isOfThisLog(generation, cluster));
  }

  private static boolean isOfThisLog(Generation generation, SourceReader cluster) {
    try {
      cluster
          .in(generation.history())
          .resume(generation.index(), generation.history().hash())
          .get();
      return true;
    } catch (QuarryException e) {
      return switch (e.code()) {
        case CURSOR_COMPACTED -> true;
        case WRONG_CLUSTER, CURSOR_AHEAD -> false;
        default -> throw e;
      };
    }
  }
}
