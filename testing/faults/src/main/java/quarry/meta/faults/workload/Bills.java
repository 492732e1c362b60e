package quarry.meta.faults.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Dispute.Finding;
import quarry.meta.faults.history.Period;

/** Runs {@code bill} and {@code verify --archive}, which need no cluster and so never refuse. */
final class Bills implements Chore {
  private static final String OPEN_NOTE = "the month is still open from ";

  private final Desk desk;
  private final PeriodReader periods;

  Bills(Desk desk, PeriodReader periods) {
    this.desk = desk;
    this.periods = periods;
  }

  @Override
  public void turn(boolean isLast) throws IOException {
    if (isLast || periods.hasSeenAny()) {
      bill(YearMonth.now(ZoneOffset.UTC));
      dispute();
    }
    if (isLast) {
      // The history then has every period that was billed.
      desk.recorder().record(new Event.Audit("reading the periods", readAll()));
    }
  }

  private String readAll() {
    return periods.readAll() > 0 ? "" : "the database did not answer";
  }

  private void bill(YearMonth month) throws IOException {
    long startUs = desk.recorder().nowUs();
    Output output = run("bill", "--month=" + month, "--allow-open", "--allow-incomplete");
    if (!desk.require(output.code() == 0, "bill", output)) {
      return;
    }
    JsonNode bill = output.jsonLines().getLast();
    long untilMs = startMs(month.plusMonths(1));
    boolean exact = true;
    for (JsonNode note : bill.required("notes")) {
      if (note.asText().startsWith(OPEN_NOTE)) {
        untilMs = Instant.parse(note.asText().substring(OPEN_NOTE.length())).toEpochMilli();
      } else {
        exact = false;
      }
    }
    Map<String, BigInteger> byteMs = new TreeMap<>();
    for (JsonNode line : bill.required("lines")) {
      String bucket = line.required("bucket").asText();
      if (desk.buckets().contains(bucket)) {
        String account = Period.account(bucket, line.required("storageClass").asText());
        byteMs.merge(account, new BigInteger(line.required("byteMs").asText()), BigInteger::add);
      }
    }
    Call call = desk.answered("bill", startUs, 0);
    desk.recorder().record(new Event.Bill(call, startMs(month), untilMs, exact, byteMs));
  }

  private void dispute() throws IOException {
    long startUs = desk.recorder().nowUs();
    Output output = run("verify", "--archive=" + desk.archive());
    List<JsonNode> lines = output.jsonLines();
    boolean hasReport = !lines.isEmpty() && lines.getLast().has("unchecked");
    boolean compared = hasReport && lines.getLast().required("periods").asLong() > 0;
    int code = compared && lines.size() == 1 ? 0 : Output.FAILED;
    if (desk.require(hasReport && output.code() == code, "verify --archive", output) && compared) {
      List<Finding> findings = lines.stream().limit(lines.size() - 1).map(this::finding).toList();
      desk.recorder().record(new Event.Dispute(desk.answered("verify", startUs, 0), findings));
    }
  }

  private Finding finding(JsonNode line) {
    JsonNode problem = line.required("problem");
    String bucket = problem.path("key").path("bucket").asText();
    String storageClass = problem.path("key").path("storage_class").asText();
    return new Finding(
        line.required("startMs").asLong(),
        line.required("endMs").asLong(),
        line.required("complete").asBoolean(),
        bucket.isEmpty() ? null : Period.account(bucket, storageClass),
        desk.buckets().contains(bucket)
            ? new BigInteger(problem.path("expected").path("byte_ms").asText("0"))
            : null);
  }

  private Output run(String command, String... options) {
    List<String> arguments = new ArrayList<>(List.of("ledgerview", command, "--json"));
    arguments.add("--database=" + desk.database());
    arguments.addAll(List.of(options));
    return Output.of(arguments);
  }

  private static long startMs(YearMonth month) {
    return month.atDay(1).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }
}
