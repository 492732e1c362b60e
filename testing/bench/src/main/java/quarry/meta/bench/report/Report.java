package quarry.meta.bench.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Presents a result to people, to scripts and to plotting tools. */
public final class Report {
  private final Result result;
  private final Tally tally;
  private final Latencies reads;
  private final Latencies writes;

  public Report(Result result) {
    this.result = result;
    tally = result.tally();
    reads = tally.reads();
    writes = tally.of(Op.WRITE);
  }

  public void printTable(PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "%n%-15s %10s %9s %9s %9s %9s %8s%n",
        "",
        "per second",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms",
        "failed");
    printRow(out, "all reads", reads);
    for (Op op : Op.values()) {
      printRow(out, op.label, tally.of(op));
    }
    out.printf(Locale.ROOT, "%nEntries read:   %,d per second%n", perSecond(result.entries()));
    out.printf("Longest gap:    reads %d ms, writes %d ms%n", readGapMs(), writeGapMs());
    out.printf(
        Locale.ROOT,
        "Answers:        %,d checked, %,d wrong%n",
        reads.answered() + writes.answered() + tally.of(Op.SUBJECT).answered(),
        result.wrong());
    out.println("Ledgerview:     " + ledgerviewVerdict());
    result.examples().forEach(out::println);
    out.flush();
  }

  private void printRow(PrintWriter out, String label, Latencies latencies) {
    if (!latencies.isEmpty()) {
      out.printf(
          Locale.ROOT,
          "%-15s %,10d %9.2f %9.2f %9.2f %9.2f %,8d%n",
          label,
          perSecond(latencies.answered()),
          latencies.millisAt(50),
          latencies.millisAt(99),
          latencies.millisAt(99.9),
          latencies.millisAt(100),
          latencies.failed());
    }
  }

  private String ledgerviewVerdict() {
    Totals errors = result.ledgerviewErrors();
    if (errors == null) {
      return "totals not compared";
    }
    return errors.rows().isEmpty()
        ? "totals are exactly as expected"
        : "%d WRONG rows, such as (off by) %s"
            .formatted(errors.rows().size(), errors.rows().entrySet().iterator().next());
  }

  /** Whether the limits held, with each p99. */
  public String verdict() {
    StringJoiner line =
        new StringJoiner(", ", result.withinLimits() ? "passed; p99 " : "missed; p99 ", " ms");
    for (Op op : Op.values()) {
      if (!tally.of(op).isEmpty()) {
        line.add(String.format(Locale.ROOT, "%s %.1f", op.label, tally.of(op).millisAt(99)));
      }
    }
    return line.toString();
  }

  /** One line of JSON. Its field names are a stable interface. */
  public String json() {
    ObjectNode line = Result.JSON.createObjectNode();
    line.put("readsPerSecond", perSecond(reads.answered()))
        .put(
            "readsEndedPerSecond", perSecond(Arrays.stream(tally.readTicks()).asLongStream().sum()))
        .put("writesPerSecond", perSecond(writes.answered()))
        .put("entriesPerSecond", perSecond(result.entries()))
        .put("failed", reads.failed() + writes.failed() + tally.of(Op.SUBJECT).failed())
        .put("failedWrites", writes.failed())
        .put("wrong", result.allWrong())
        .put("withinLimits", result.withinLimits())
        .put("ledgerviewCompared", result.ledgerviewErrors() != null)
        .put("readGapMs", readGapMs())
        .put("writeGapMs", writeGapMs());
    putPercentiles(line, "read", reads);
    putPercentiles(line, "write", writes);
    line.put("statP99Ms", tally.of(Op.STAT).millisAt(99))
        .put("smallListP99Ms", tally.of(Op.SMALL_LIST).millisAt(99))
        .put("pageP99Ms", tally.of(Op.PAGE).millisAt(99))
        .put("ledgerviewLagP99Ms", tally.of(Op.LEDGERVIEW_LAG).millisAt(99));
    if (!tally.of(Op.SUBJECT).isEmpty()) {
      line.put("subjectPerSecond", perSecond(tally.of(Op.SUBJECT).answered()));
      putPercentiles(line, "subject", tally.of(Op.SUBJECT));
    }
    line.set("settings", Result.JSON.valueToTree(result.settings()));
    return line.toString();
  }

  private static void putPercentiles(ObjectNode line, String name, Latencies latencies) {
    line.put(name + "P50Ms", latencies.millisAt(50))
        .put(name + "P99Ms", latencies.millisAt(99))
        .put(name + "P999Ms", latencies.millisAt(99.9))
        .put(name + "MaxMs", latencies.millisAt(100));
  }

  /** Writes one CSV row for each second, covering the requests that were due in it. */
  public void writeTimeline(Path file) throws IOException {
    List<String> rows = new ArrayList<>();
    rows.add(
        "second,reads,read_failed,read_p50_ms,read_p99_ms,read_max_ms,"
            + "writes,write_failed,write_p50_ms,write_p99_ms,write_max_ms");
    for (Tally.Second second : tally.timeline()) {
      rows.add((rows.size() - 1) + "," + cells(second.reads()) + "," + cells(second.writes()));
    }
    Files.write(file, rows);
  }

  private static String cells(Latencies latencies) {
    return String.format(
        Locale.ROOT,
        "%d,%d,%.2f,%.2f,%.2f",
        latencies.answered(),
        latencies.failed(),
        latencies.millisAt(50),
        latencies.millisAt(99),
        latencies.millisAt(100));
  }

  private int readGapMs() {
    return reads.isEmpty() ? 0 : Tally.longestGapMs(tally.readTicks());
  }

  private int writeGapMs() {
    return writes.isEmpty() ? 0 : Tally.longestGapMs(tally.writeTicks());
  }

  private long perSecond(long count) {
    return Math.round((double) count / result.settings().seconds());
  }
}
