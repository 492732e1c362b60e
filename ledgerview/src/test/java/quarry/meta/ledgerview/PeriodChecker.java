package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P4 for {@code usage_periods}, as one SQL reader sees it over time. */
final class PeriodChecker {
  private static final String PERIODS =
      "SELECT start_ms, end_ms, complete, first_index, last_index FROM billing_periods";
  private static final String ROWS =
      "SELECT start_ms, bucket, storage_class, byte_ms, complete FROM usage_periods";

  private static final String OWNER_ROWS =
      "SELECT bucket, storage_class, owner, byte_ms FROM owner_usage_periods WHERE start_ms = ";

  private final FakeCluster cluster;
  private Set<String> seenPeriods = Set.of();
  private List<String> seenRows = List.of();

  PeriodChecker(FakeCluster cluster) {
    this.cluster = cluster;
  }

  /** Inside the transaction that read the index. */
  void check(SqlReader reader, long index, long lengthMs, boolean mayGoBack) throws SQLException {
    List<String> periods = reader.query(PERIODS);
    List<String> rows = reader.query(ROWS);
    Set<String> newRows = new HashSet<>(rows);
    if (!mayGoBack) {
      // A period that was incomplete may have become complete, and is then checked as a new one.
      Set<String> filled =
          periods.stream()
              .filter(line -> !seenPeriods.contains(line) && cell(line, 2).equals("1"))
              .map(line -> cell(line, 0))
              .collect(Collectors.toSet());
      List<String> kept =
          seenRows.stream()
              .filter(row -> cell(row, 4).equals("1") || !filled.contains(cell(row, 0)))
              .toList();
      assertThat(newRows.containsAll(kept)).as("closed rows never change otherwise").isTrue();
      kept.forEach(newRows::remove);
    }
    List<BillModel.Written> log = cluster.writes.stream().filter(w -> w.index() <= index).toList();
    long endMs = -1;
    for (String line : periods) {
      long[] period = Stream.of(line.split("\\|")).mapToLong(Long::parseLong).toArray();
      assertThat(period[0]).as("periods follow each other").isIn(endMs, endMs < 0 ? period[0] : 0);
      endMs = period[1];
      if (mayGoBack || !seenPeriods.contains(line)) {
        List<String> own = newRows.stream().filter(r -> r.startsWith(period[0] + "|")).toList();
        own.forEach(newRows::remove);
        checkPeriod(log, period, own);
        checkOwners(log, period, reader.query(OWNER_ROWS + period[0]));
      }
    }
    assertThat(newRows).as("rows of no new period").isEmpty();
    if (endMs >= 0) {
      long nowMs = log.getLast().timeMs();
      assertThat(endMs).as("closed by the log up to %d", index).isLessThanOrEqualTo(nowMs);
      assertThat(nowMs - endMs)
          .as("none is held back")
          .isLessThan(lengthMs + cluster.otherLengthMs);
    }
    seenPeriods = new HashSet<>(periods);
    seenRows = rows;
  }

  private static String cell(String line, int column) {
    return List.of(line.split("\\|")).get(column);
  }

  private static void checkPeriod(List<BillModel.Written> log, long[] period, List<String> rows) {
    Map<String, BigInteger> owed = BillModel.byteMs(log, period[0], period[1]);
    Map<String, BigInteger> billed = new TreeMap<>();
    for (String row : rows) {
      List<String> cells = List.of(row.split("\\|"));
      assertThat(cells.get(4)).isEqualTo(Long.toString(period[2]));
      billed.put(cells.get(1) + "|" + cells.get(2), new BigInteger(cells.get(3)));
    }
    if (period[2] == 1) {
      assertThat(billed).as("the period from %d", period[0]).isEqualTo(owed);
      assertThat(period[3]).isEqualTo(firstIndexFrom(log, period[0]));
      assertThat(period[4]).isEqualTo(firstIndexFrom(log, period[1]) - 1);
    } else {
      billed.forEach(
          (account, sum) ->
              assertThat(sum)
                  .as("an incomplete period counts only what was held")
                  .isBetween(BigInteger.ZERO, owed.getOrDefault(account, BigInteger.ZERO)));
    }
  }

  private static void checkOwners(List<BillModel.Written> log, long[] period, List<String> rows) {
    Map<String, BigInteger> owed = BillModel.byteMsByOwner(log, period[0], period[1]);
    Map<String, BigInteger> billed = new TreeMap<>();
    for (String row : rows) {
      billed.put(row.substring(0, row.lastIndexOf('|')), new BigInteger(cell(row, 3)));
    }
    if (period[2] == 1) {
      assertThat(billed).as("the owners' parts of the period from %d", period[0]).isEqualTo(owed);
    }
    billed.forEach(
        (account, sum) ->
            assertThat(sum)
                .as("%s is billed only for what it held", account)
                .isBetween(BigInteger.ONE, owed.getOrDefault(account, BigInteger.ONE.negate())));
  }

  private static long firstIndexFrom(List<BillModel.Written> log, long timeMs) {
    return log.stream().filter(entry -> entry.timeMs() >= timeMs).findFirst().orElseThrow().index();
  }
}
