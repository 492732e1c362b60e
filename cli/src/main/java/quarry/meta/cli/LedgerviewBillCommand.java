package quarry.meta.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;

/** Prints a month's bill. Needs neither the cluster nor a running mirror. */
@Command(
    name = "bill",
    description = {
      "Print a month's gigabyte-months by bucket and storage class, with their exact sums.",
      "A gigabyte-month is 10^9 bytes for the whole of that month, in UTC."
    })
final class LedgerviewBillCommand extends LedgerviewSubcommand {
  enum Grouping {
    BUCKET,
    OWNER
  }

  enum Format {
    TABLE,
    CSV,
    JSON
  }

  @Option(
      names = "--month",
      required = true,
      paramLabel = "YYYY-MM",
      converter = MonthConverter.class,
      description = "Such as 2027-01.")
  private YearMonth month;

  @Option(
      names = "--by",
      paramLabel = "bucket|owner",
      description = "With owner, divide each bucket among the owners that it had. Default: bucket.")
  private Grouping by = Grouping.BUCKET;

  @Option(names = "--format", description = "table (the default), csv or json.")
  private @Nullable Format format;

  @Option(
      names = "--allow-open",
      description = "Bill a month that is not over, as far as its periods are closed.")
  private boolean allowOpen;

  @Option(
      names = "--allow-incomplete",
      description = "Bill what was measured, even if some of the month was not.")
  private boolean allowIncomplete;

  @Override
  int run() throws IOException {
    if (output.isJson() && format != null && format != Format.JSON) {
      throw new IllegalArgumentException("give either --json or --format");
    }
    Bill bill;
    try (DatabaseSnapshot snapshot = readDatabase()) {
      MonthCoverage coverage = MonthCoverage.read(snapshot, month).at(Instant.now());
      refuseUnlessAllowed(coverage);
      bill =
          by == Grouping.OWNER
              ? Bill.readByOwner(snapshot, coverage)
              : Bill.read(snapshot, coverage);
    }
    PrintWriter out = output.out();
    switch (output.isJson() ? Format.JSON : Objects.requireNonNullElse(format, Format.TABLE)) {
      case TABLE -> out.append(table(bill)).append('\n');
      case JSON -> out.append(asJson(bill).toString()).append('\n');
      case CSV -> {
        out.append(bill.toCsv());
        caveats(bill.coverage()).forEach(caveat -> output.err().println("Note: " + caveat));
      }
    }
    return ExitCode.OK;
  }

  private void refuseUnlessAllowed(MonthCoverage coverage) {
    List<String> refusals = new ArrayList<>();
    if (coverage.isOpen() && !allowOpen) {
      refusals.add(openness(coverage) + " (--allow-open bills the closed periods)");
    }
    if (!coverage.flaws().isEmpty() && !allowIncomplete) {
      refusals.add(
          String.join("; ", coverage.flaws()) + " (--allow-incomplete bills what was measured)");
    }
    if (!refusals.isEmpty()) {
      throw new IllegalStateException(month + " cannot be billed: " + String.join("; ", refusals));
    }
  }

  private static String openness(MonthCoverage coverage) {
    return "the month is still open from " + Instant.ofEpochMilli(coverage.openFromMs());
  }

  private static List<String> caveats(MonthCoverage coverage) {
    List<String> caveats = new ArrayList<>(coverage.flaws());
    if (coverage.isOpen()) {
      caveats.add(openness(coverage));
    }
    return caveats;
  }

  private String table(Bill bill) {
    TextTable table = new TextTable();
    addRow(table, "OWNER", "BUCKET", "STORAGE CLASS", "GB-MONTHS", "BYTE-MS");
    for (Bill.Line line : bill.lines()) {
      String gigabyteMonths = bill.gigabyteMonths(line.byteMs()).toPlainString();
      addRow(
          table, line.owner(), line.bucket(), line.storageClass(), gigabyteMonths, line.byteMs());
    }
    return "%s\n%s GB-months (%d byte-ms) in %s, from %,d periods"
            .formatted(
                table,
                bill.gigabyteMonths(bill.byteMs()).toPlainString(),
                bill.byteMs(),
                month,
                bill.coverage().periods().size())
        + caveats(bill.coverage()).stream().map(caveat -> "\nNote: " + caveat).collect(joining());
  }

  /** The first cell is the owner's. */
  private void addRow(TextTable table, Object... cells) {
    table.row(Arrays.copyOfRange(cells, by == Grouping.OWNER ? 0 : 1, cells.length));
  }

  private ObjectNode asJson(Bill bill) {
    MonthCoverage coverage = bill.coverage();
    ObjectNode json =
        Output.object()
            .put("month", month.toString())
            .put("monthMs", coverage.monthMs())
            .put("gigabyte", Bill.GIGABYTE)
            .put("periods", coverage.periods().size())
            .put("complete", bill.isComplete());
    caveats(coverage).forEach(json.putArray("notes")::add);
    ArrayNode lines = withAmount(json, bill, bill.byteMs()).putArray("lines");
    for (Bill.Line line : bill.lines()) {
      ObjectNode named = lines.addObject();
      if (bill.byOwner()) {
        named.put("owner", line.owner().isEmpty() ? null : line.owner());
      }
      named.put("bucket", line.bucket()).put("storageClass", line.storageClass());
      withAmount(named, bill, line.byteMs());
    }
    return json;
  }

  /** As strings, since most readers of JSON would round such numbers. */
  private static ObjectNode withAmount(ObjectNode json, Bill bill, BigInteger byteMs) {
    return json.put("gbMonths", bill.gigabyteMonths(byteMs).toPlainString())
        .put("byteMs", byteMs.toString());
  }
}
