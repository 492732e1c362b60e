package quarry.meta.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What became of some rows, with a message for each that was left out. Not thread-safe. */
final class ImportCounts {
  private record Notice(Place place, String cause) {}

  private final List<Notice> notices = new ArrayList<>();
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

  void unsettled(Place place, String reason) {
    unsettled(place, reason, 1);
  }

  /** Several rows, of which only the first is named. */
  void unsettled(Place place, String reason, long rows) {
    unsettled += rows;
    notices.add(new Notice(place, "not imported: " + reason));
  }

  /** Counts as unsettled too a row that was counted as written. */
  void storedInDoubt(Place place, String reason) {
    unsettled++;
    notices.add(new Notice(place, "imported, but " + reason + "; check it"));
  }

  void bad(Place place, String cause) {
    bad++;
    notices.add(new Notice(place, cause));
  }

  void add(ImportCounts other) {
    notices.addAll(other.notices);
    written += other.written;
    removed += other.removed;
    unchanged += other.unchanged;
    superseded += other.superseded;
    unsettled += other.unsettled;
    bad += other.bad;
  }

  ImportReport report() {
    return new ImportReport(written, removed, unchanged, superseded, unsettled, bad);
  }

  /** Returns the messages by file and line, whatever order the batches ended in. */
  List<String> notices() {
    return notices.stream()
        .sorted(Comparator.comparing(Notice::place))
        .map(notice -> notice.place.say(notice.cause))
        .toList();
  }
}
