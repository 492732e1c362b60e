package quarry.meta.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What became of some rows, with a message for each that was left out. Not thread-safe. */
final class ImportCounts {
  private record Notice(Place place, String cause) {}

  /** Rows that were left out for one reason. */
  private record Alike(Place first, long rows) {
    Alike plus(Alike other) {
      return new Alike(first.compareTo(other.first) <= 0 ? first : other.first, rows + other.rows);
    }

    Notice notice(String reason) {
      String more = rows == 1 ? "" : " (the first of " + rows + " such rows)";
      return new Notice(first, reason + more);
    }
  }

  private static final String NOT_IMPORTED = "not imported: ";

  private final List<Notice> notices = new ArrayList<>();
  private final Map<String, Alike> alike = new HashMap<>();
  private long written;
  private long removed;
  private long unchanged;
  private long superseded;
  private long unsettled;
  private long bad;

  void stored(KeyState state) {
    removed += state.deleted() ? 1 : 0;
    written += state.deleted() ? 0 : 1;
  }

  void unchanged() {
    unchanged++;
  }

  void superseded(long rows) {
    superseded += rows;
  }

  /** For a row that was counted as superseded or unchanged, and has proved to be neither. */
  void takeBackOnePassedOver() {
    if (superseded > 0) {
      superseded--;
    } else if (unchanged > 0) {
      unchanged--;
    }
  }

  void unsettled(Place place, String reason) {
    unsettled(place, reason, 1);
  }

  /** Several rows, of which only the first is named. */
  void unsettled(Place place, String reason, long rows) {
    unsettled += rows;
    notices.add(new Notice(place, NOT_IMPORTED + reason));
  }

  /** For a reason that holds for a whole bucket. Its rows share one message. */
  void unsettledAlike(Place place, String reason) {
    unsettled++;
    alike.merge(NOT_IMPORTED + reason, new Alike(place, 1), Alike::plus);
  }

  void bad(Place place, String cause) {
    bad++;
    notices.add(new Notice(place, cause));
  }

  void add(ImportCounts other) {
    notices.addAll(other.notices);
    other.alike.forEach((reason, rows) -> alike.merge(reason, rows, Alike::plus));
    written += other.written;
    removed += other.removed;
    unchanged += other.unchanged;
    superseded += other.superseded;
    unsettled += other.unsettled;
    bad += other.bad;
  }

  ImportReport report() {
    return new ImportReport(written, removed, unchanged, superseded, unsettled, bad, 0);
  }

  /** Returns the messages by file and line, whatever order the batches ended in. */
  List<String> notices() {
    List<Notice> all = new ArrayList<>(notices);
    alike.forEach((reason, rows) -> all.add(rows.notice(reason)));
    return all.stream()
        .sorted(Comparator.comparing(Notice::place))
        .map(notice -> notice.place.say(notice.cause))
        .toList();
  }
}
