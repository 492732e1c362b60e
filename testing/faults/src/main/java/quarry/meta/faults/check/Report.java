package quarry.meta.faults.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.History;

/** Every checker's verdict on one history. */
public final class Report {
  /** A page of a thousand objects would bury the rest. The history has it whole. */
  private static final int MAX_EXAMPLE_CHARS = 2500;

  /** One checker's result, with the first few of its violations. */
  public record Verdict(String name, long checks, long violations, List<String> examples) {}

  private final List<Verdict> verdicts;
  private final List<Event.Fault> faults;
  private final int unknownThatHappened;
  private final Tally tally = new Tally();

  /** Checks a history, in two passes. Its writes and changes must fit in memory. */
  public Report(History history) throws IOException {
    Facts facts = Facts.of(history);
    Replay replay = new Replay(facts);
    List<Checker> checkers =
        Stream.of(
                new DurableWrites(facts, replay),
                new FreshReads(facts),
                new StaleSessions(facts),
                new ExactViews(facts),
                new ExactPeriods(facts),
                new ExactExports(facts),
                new ExactRestores(facts),
                new ExactImports(facts),
                new ExactBills(facts),
                new OrderedBuckets(facts),
                new LogTime(facts),
                new LagLimit(facts),
                new RightAnswers(facts),
                new PrefixReads(facts),
                new WritesOnce(facts, replay),
                new SameAnswers(facts),
                new Progress(facts))
            .filter(Checker::applies)
            .toList();
    history.forEach(
        event -> {
          tally.see(event);
          checkers.forEach(checker -> checker.see(event));
        });
    verdicts = checkers.stream().map(Checker::verdict).toList();
    faults = facts.faults;
    unknownThatHappened = replay.unknownThatHappened;
  }

  public List<Verdict> verdicts() {
    return verdicts;
  }

  public boolean passed() {
    return verdicts.stream().allMatch(verdict -> verdict.violations == 0);
  }

  public void print(PrintWriter out) {
    printOperations(out);
    printFaults(out);
    for (Verdict verdict : verdicts) {
      String result = verdict.violations == 0 ? "held" : verdict.violations + " VIOLATIONS";
      out.printf("%-18s %,12d checks  %s%n", verdict.name, verdict.checks, result);
      for (String example : verdict.examples) {
        out.println("    " + example.substring(0, Math.min(example.length(), MAX_EXAMPLE_CHARS)));
      }
    }
    out.println(passed() ? "PASSED" : "FAILED");
  }

  private void printOperations(PrintWriter out) {
    long total =
        tally.operations.values().stream()
            .flatMap(outcomes -> outcomes.values().stream())
            .mapToLong(Long::longValue)
            .sum();
    out.printf("%,d operations in %d s%n", total, tally.lastUs / 1_000_000);
    tally.operations.forEach((kind, outcomes) -> out.printf("  %-20s %s%n", kind, outcomes));
    out.printf("  %d writes with an unknown outcome took effect%n", unknownThatHappened);
    out.printf("  longest gap in writes: %d ms%n", tally.longestWriteGapMs(0, tally.lastUs));
  }

  private void printFaults(PrintWriter out) {
    out.printf("%d faults%n", faults.size());
    Map<String, Long> counts =
        faults.stream().collect(groupingBy(Event.Fault::kind, TreeMap::new, counting()));
    counts.forEach(
        (kind, count) -> {
          out.printf("  %-26s %3d", kind, count);
          faults.stream()
              .filter(fault -> fault.kind().equals(kind) && fault.servingUs() > 0)
              .mapToLong(fault -> tally.longestWriteGapMs(fault.startUs(), fault.endUs()))
              .max()
              .ifPresent(gap -> out.printf("  longest gap in writes when alone: %d ms", gap));
          out.println();
        });
  }
}
