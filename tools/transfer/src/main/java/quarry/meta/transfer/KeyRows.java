package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.ListingMark;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Every row of one key in an import. They stay apart until the stored record is known, since it may
 * be newer than some of them.
 *
 * @param rows in the order of the files; empty only once all have been left out
 */
record KeyRows(List<Row> rows, Slice slice) {
  /**
   * An export's history that is too long to hold comes in slices, newest first. Each but the first
   * begins with the last row of the one before, and is stored only if that row is.
   */
  record Slice(boolean isFirst, boolean isLast) {
    static final Slice WHOLE = new Slice(true, true);
  }

  KeyRows(List<Row> rows) {
    this(rows, Slice.WHOLE);
  }

  /** The rows that no earlier slice has had. */
  List<Row> counted() {
    return slice.isFirst ? rows : rows.subList(1, rows.size());
  }

  /** Whether a stored version of this rank lies within the slice. */
  boolean spans(long rank) {
    return (slice.isFirst || rank <= rows.getFirst().rank())
        && (slice.isLast || rank >= rows.getLast().rank());
  }

  ByteString key() {
    return rows.getFirst().state().record().getKey();
  }

  /** Whether the record has parts, and a row has as many. */
  boolean mayListPartsOf(ObjectRecord record) {
    int count = record.getPartCount();
    return count > 0
        && rows.stream().anyMatch(row -> row.state().record().getPartListCount() == count);
  }

  /** Whether only a bucket with versions can take the rows. */
  boolean needsVersions() {
    // In any other, that key's marker would raise the listings' mark.
    boolean isReserved = key().equals(ListingMark.KEY_BYTES);
    return rows.stream()
        .anyMatch(
            row -> row.standing() == Row.Standing.OLD || (isReserved && row.state().deleted()));
  }

  /**
   * The one order of a key's rows: by their time of arrival, and then as the files have them. Those
   * with no time keep their places. So do all in a second or minute that one of them stands for.
   */
  List<Row> inOrder() {
    if (rows.size() == 1) {
      return rows;
    }
    List<Row> dated = new ArrayList<>(rows);
    dated.removeIf(row -> !row.state().dated());
    Set<Long> times = new HashSet<>();
    Set<Long> minutes = new HashSet<>();
    for (Row row : dated) {
      (row.state().onArrival().toTheMinute() ? minutes : times).add(row.state().arrivalMs());
    }
    dated.sort(
        Comparator.comparingLong(
            row -> {
              long timeMs = row.state().arrivalMs();
              long minute = timeMs - timeMs % KeyState.MINUTE_MS;
              long second = timeMs - timeMs % 1000;
              return minutes.contains(minute) ? minute : times.contains(second) ? second : timeMs;
            }));
    Iterator<Row> next = dated.iterator();
    List<Row> ordered = new ArrayList<>(rows);
    ordered.replaceAll(row -> row.state().dated() ? next.next() : row);
    return ordered;
  }

  /** The files' last word on the key. Only a file with a later time overrules the rows' times. */
  Row newest() {
    Row last = inOrder().getLast();
    Row later = rows.size() == 1 ? null : listedAfter(last.state(), _ -> false);
    return later != null && later.fileMs() > last.fileMs() ? later : last;
  }

  /**
   * Returns a row that is older than a state by its time, but may have been listed after the key
   * took that state. Renames, undeletes and backdated puts all bring an old time to a key.
   *
   * @param isEarlier whether more than its time shows that a row is from before the state
   */
  @Nullable Row listedAfter(KeyState state, Predicate<Row> isEarlier) {
    Present present = new Present(state, Present.Writer.IMPORT);
    Row latest = null;
    // A file that goes on to the state has told the key's history, and contradicts nothing. Nor
    // does one that was begun before that file. Two files with one time may be in either order.
    Set<Path> confirming = new HashSet<>();
    long confirmedMs = -1;
    for (Row row : inOrder().reversed()) {
      if (!(RowOutcome.of(row, present) instanceof RowOutcome.Superseded)) {
        confirming.add(row.place().file());
        confirmedMs = Math.max(confirmedMs, row.fileMs());
      } else if (!confirming.contains(row.place().file())
          && row.fileMs() >= confirmedMs
          && (row.fileMs() != 0 || confirming.isEmpty())
          && row.mayHoldAfter(state.arrivalMs())
          && !isEarlier.test(row)
          && (latest == null || row.fileMs() > latest.fileMs())) {
        latest = row;
      }
    }
    return latest;
  }
}
