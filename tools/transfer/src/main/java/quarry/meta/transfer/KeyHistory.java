package quarry.meta.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Places one key's rows among the versions that it has. The invariant: an import only adds
 * versions, and adds a key's rows only if each gets a place that the rows' order and the stored
 * versions' times agree on. An export's rows keep their ids. Others are numbered, each just above
 * what is older. See journal/versions-in-the-tools.md.
 */
final class KeyHistory {
  /** The rows to store, by the rank that each gets. */
  final NavigableMap<Long, Row> missing = new TreeMap<>();

  /** Why none of the rows is stored. */
  final @Nullable String problem;

  /** Oldest first. */
  private final List<Row> rows;

  /** The stored versions that no row describes. */
  private final List<ObjectRecord> others = new ArrayList<>();

  /** Takes the stored versions newest first, as whole records. */
  KeyHistory(KeyRows key, List<ObjectRecord> stored) {
    // A listing gives versions of the same second newest first, and an upload can end after a put
    // that has a later time.
    this.rows = new ArrayList<>(key.rows().reversed());
    rows.sort(
        Comparator.comparing((Row row) -> row.standing() != Row.Standing.OLD)
            .thenComparingLong(KeyHistory::ownRank)
            .thenComparingLong(row -> row.state().record().getModifiedMs()));
    String ofRows = problemOfRows();
    this.problem = ofRows != null ? ofRows : place(stored);
  }

  private @Nullable String problemOfRows() {
    if (rows.stream().filter(row -> row.standing() != Row.Standing.OLD).count() != 1) {
      return "the bucket keeps versions, so the files must have exactly one latest row for the key;"
          + " import one inventory at a time";
    }
    return rows.stream().allMatch(row -> row.state().dated())
        ? null
        : "the bucket keeps versions, so each row needs its time";
  }

  private @Nullable String place(List<ObjectRecord> stored) {
    // The newest are stored first, so they are the ones that an interrupted import has left.
    long[] ranks = new long[rows.size()];
    int next = 0;
    for (int i = rows.size() - 1; i >= 0; i--) {
      int found = indexOf(rows.get(i), stored, next);
      if (found >= 0 && differs(rows.get(i).state(), stored.get(found))) {
        return "a stored version has another location or class, and an import only adds versions";
      } else if (found >= 0) {
        others.addAll(stored.subList(next, found));
        ranks[i] = VersionIds.rank(stored.get(found));
        next = found + 1;
      }
    }
    others.addAll(stored.subList(next, stored.size()));
    long floor = 0;
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      boolean isMissing = ranks[i] == 0;
      long rank = !isMissing ? ranks[i] : ownRank(row) != 0 ? ownRank(row) : above(floor, row);
      if (rank <= floor || (isMissing && !others.stream().allMatch(o -> fits(row, rank, o)))) {
        return "the rows have no clear place among the versions that the key has";
      } else if (isMissing) {
        missing.put(rank, row);
      }
      floor = rank;
    }
    return null;
  }

  /** Whether a row says nothing of versions, and a stored one is newer. */
  boolean isSuperseded() {
    return !missing.isEmpty()
        && rows.getLast().standing() == Row.Standing.UNSAID
        && others.stream()
            .anyMatch(other -> timeOf(other) > timeOf(rows.getLast().state().record()));
  }

  /** The id or null rank that an export gives, or 0. */
  static long ownRank(Row row) {
    return VersionIds.rank(row.state().record());
  }

  private static int indexOf(Row row, List<ObjectRecord> stored, int from) {
    ObjectRecord wanted = row.state().record();
    for (int i = from; i < stored.size(); i++) {
      ObjectRecord has = stored.get(i);
      if ((ownRank(row) == 0 || ownRank(row) == VersionIds.rank(has))
          && row.state().deleted() == has.getDeleteMarker()
          && wanted.getModifiedMs() == has.getModifiedMs()
          && wanted.getSize() == has.getSize()
          && wanted.getEtag().equals(has.getEtag())) {
        return i;
      }
    }
    return -1;
  }

  private static boolean differs(KeyState row, ObjectRecord stored) {
    ObjectRecord wanted = row.record();
    return (row.hasData()
            && (!wanted.getLocation().equals(stored.getLocation())
                || wanted.getPartListCount() != stored.getPartCount()))
        || (!wanted.getStorageClass().isEmpty()
            && !wanted.getStorageClass().equals(StorageClasses.of(stored)));
  }

  private long above(long floor, Row row) {
    long timeMs = timeOf(row.state().record());
    return 1
        + others.stream()
            .filter(other -> timeOf(other) < timeMs)
            .mapToLong(VersionIds::rank)
            .reduce(floor, Math::max);
  }

  /** Only this cluster's own ids can be compared with those that it has. */
  private static boolean fits(Row row, long rank, ObjectRecord other) {
    ObjectRecord record = row.state().record();
    int order = Long.compare(rank, VersionIds.rank(other));
    boolean areBothNull = record.getNullRank() != 0 && other.getVersionId() == VersionIds.NULL;
    return order != 0
        && !areBothNull
        && ((row.isOwn() && ownRank(row) != 0)
            || order == Long.compare(timeOf(record), timeOf(other)));
  }

  private static long timeOf(ObjectRecord record) {
    return Math.max(record.getPlacedMs(), record.getModifiedMs());
  }
}
