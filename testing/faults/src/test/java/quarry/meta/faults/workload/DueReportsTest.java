package quarry.meta.faults.workload;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.faults.history.Event.Import.Row;

class DueReportsTest {
  @Test
  void onlyARaceLeavesAnImportAChoice() {
    DueReports reports = new DueReports();
    reports.expect(List.of(row("older", 5), row("newer", 5)), List.of(), false);
    assertThat(reports.areIn(reporting())).isTrue();

    reports.expect(
        List.of(row("older", 4), row("newer", 6), row("put", 1), row("deleted", 1)),
        List.of(row("put", 9), Row.deletionOf("deleted")),
        true);

    assertThat(List.of(reporting(1), reporting(1, 3))).allMatch(reports::areIn);
    assertThat(List.of(reporting(), reporting(1, 2), reporting(1, 4))).noneMatch(reports::areIn);
    assertThat(reports.areIn(new Output(0, reporting(1).text()))).isFalse();
  }

  private static Row row(String key, long timeMs) {
    return new Row(key, "e", 1, timeMs);
  }

  private static Output reporting(int... lines) {
    return new Output(
        lines.length == 0 ? 0 : Output.CONFLICT,
        IntStream.of(lines)
            .mapToObj(
                "rows.jsonl:%d: not imported: the key has a later time than the row\n"::formatted)
            .collect(joining("", "", "0 superseded, " + lines.length + " unsettled, 0 bad")));
  }
}
