package quarry.meta.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows that a key has in several exports of one log. Their indexes show which is the
 * last, where their times need not: a put can give a time of its own, and a move keeps it.
 */
final class LaterExports {
  private record Exported(ExportFormat.Origin origin, Row row) {}

  private final Map<ExportFormat.Origin, Exported> exports = new LinkedHashMap<>();

  private LaterExports(List<Row> rows) {
    for (Row row : rows) {
      ExportFormat.Origin origin = row.export();
      if (origin != null) {
        exports.putIfAbsent(origin, new Exported(origin, row));
      }
    }
  }

  /** Returns the key without the rows that a later export outdates, and counts those. */
  static KeyRows withoutOutdated(KeyRows key, ImportCounts leftOut) {
    if (key.rows().size() == 1) {
      return key;
    }
    LaterExports exports = new LaterExports(key.rows());
    List<Row> current = new ArrayList<>();
    for (Row row : key.rows()) {
      ExportFormat.Origin origin = row.export();
      Exported later = origin == null ? null : exports.after(origin);
      if (origin == null || later == null) {
        current.add(row);
      } else if (later.origin.sharesLogWith(origin)
          || row.state().equals(later.row.state())
          || Age.ofArrival(row.state(), later.row.state()) == Age.OLDER) {
        leftOut.superseded(1);
      } else {
        leftOut.unsettled(
            row.place(),
            "%s has the key otherwise at a higher index, but one of the two names no history, so a restore may lie between them"
                .formatted(later.row.place().file()));
      }
    }
    return new KeyRows(current, key.found());
  }

  private @Nullable Exported after(ExportFormat.Origin origin) {
    return exports.values().stream()
        .filter(other -> other.origin.mayShareLogWith(origin))
        .filter(other -> other.origin.index() > origin.index())
        .max(
            Comparator.comparing((Exported other) -> other.origin.sharesLogWith(origin))
                .thenComparingLong(other -> other.origin.index()))
        .orElse(null);
  }
}
