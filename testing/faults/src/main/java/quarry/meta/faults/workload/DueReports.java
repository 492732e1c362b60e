package quarry.meta.faults.workload;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import quarry.meta.faults.history.Event.Import.Row;

/**
 * Says which rows an import must report. In a file with a time, a row that is older than its key's
 * object reads like an undelete. Only a racing write leaves the import a choice.
 */
final class DueReports {
  private static final Pattern REPORT =
      Pattern.compile(":(\\d+): not imported: the key has a later time than the row");

  /** Each key's newest row or write. */
  private final Map<String, Row> newest = new HashMap<>();

  // Lines of the present file.
  private final Set<Integer> required = new HashSet<>();
  private final Set<Integer> allowed = new HashSet<>();

  /** Takes the next file's rows, and the writes that will all be made before the one after it. */
  void expect(List<Row> rows, List<Row> racing, boolean hasTime) {
    required.clear();
    allowed.clear();
    Map<String, Row> writes = racing.stream().collect(Collectors.toMap(Row::key, row -> row));
    for (int line = 1; line <= rows.size(); line++) {
      Row row = rows.get(line - 1);
      Row held = newest.getOrDefault(row.key(), row);
      Row write = writes.get(row.key());
      boolean isOlder = !held.deletes() && held.modifiedMs() > row.modifiedMs();
      if (hasTime && (isOlder || (write != null && !write.deletes()))) {
        allowed.add(line);
      }
      if (hasTime && isOlder && (write == null || !write.deletes())) {
        required.add(line);
      }
      newest.put(row.key(), write != null ? write : held.deletes() || isOlder ? held : row);
    }
  }

  /** Whether the import ran to its end, and reported these rows and nothing else. */
  boolean areIn(Output output) {
    Set<Integer> lines =
        REPORT
            .matcher(output.text())
            .results()
            .map(found -> Integer.valueOf(found.group(1)))
            .collect(Collectors.toSet());
    return output.code() == (lines.isEmpty() ? 0 : Output.CONFLICT)
        && output.text().contains(" " + lines.size() + " unsettled")
        && lines.containsAll(required)
        && allowed.containsAll(lines);
  }
}
