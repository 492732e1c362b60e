package quarry.meta.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one shard of a run measured, or several merged.
 *
 * @param shards which shards it covers, counted from 0
 * @param written how these shards' writes changed the totals
 * @param mirrored how Ledgerview's totals changed during the run, if any of these shards watched it
 */
public record Result(
    int format,
    Settings settings,
    List<Integer> shards,
    Tally tally,
    long entries,
    long wrong,
    List<String> examples,
    Totals written,
    @Nullable Totals mirrored) {
  public static final int FORMAT = 1;

  static final ObjectMapper JSON = new ObjectMapper();

  /** What all shards of a run have in common. Rates are totals over all shards. */
  public record Settings(
      String workload,
      long keys,
      int reads,
      int writes,
      int seconds,
      long seed,
      long startEpochMs,
      int shardCount) {}

  public static Result read(Path file) throws IOException {
    Result result = JSON.readValue(file.toFile(), Result.class);
    if (result.format != FORMAT) {
      throw new IOException(file + " is not a result file of format " + FORMAT);
    }
    return result;
  }

  public void write(Path file) throws IOException {
    JSON.writeValue(file.toFile(), this);
  }

  /** Combines the results of one run. Each of its shards must appear exactly once. */
  public static Result merge(List<Result> parts) {
    Settings settings = parts.getFirst().settings;
    List<Integer> shards = parts.stream().flatMap(part -> part.shards.stream()).sorted().toList();
    if (!parts.stream().allMatch(part -> part.settings.equals(settings))) {
      throw new IllegalArgumentException("these results come from different runs");
    }
    if (!shards.equals(IntStream.range(0, settings.shardCount).boxed().toList())) {
      throw new IllegalArgumentException(
          "the run had shards 0 to %d, but these files hold %s"
              .formatted(settings.shardCount - 1, shards));
    }
    Tally tally = Tally.empty(settings.seconds);
    List<String> examples = new ArrayList<>();
    Totals written = new Totals();
    Totals mirrored = null;
    for (Result part : parts) {
      tally.add(part.tally);
      part.examples.stream().limit(2L * Recorder.EXAMPLES - examples.size()).forEach(examples::add);
      written = written.plus(part.written);
      mirrored = part.mirrored == null ? mirrored : part.mirrored;
    }
    long entries = parts.stream().mapToLong(Result::entries).sum();
    long wrong = parts.stream().mapToLong(Result::wrong).sum();
    return new Result(FORMAT, settings, shards, tally, entries, wrong, examples, written, mirrored);
  }

  /**
   * Ledgerview's rows less the expected ones. Null unless it was watched and all shards are here.
   */
  public @Nullable Totals ledgerviewErrors() {
    return mirrored == null || shards.size() < settings.shardCount ? null : mirrored.minus(written);
  }

  /** Wrong answers, and wrong rows in Ledgerview. */
  public long allWrong() {
    Totals errors = ledgerviewErrors();
    return wrong + (errors == null ? 0 : errors.rows().size());
  }

  /** Whether nothing was wrong and every kind of request kept its p99. */
  public boolean withinLimits() {
    return allWrong() == 0
        && tally.byOp().entrySet().stream()
            .allMatch(op -> op.getValue().millisAt(99) <= op.getKey().p99LimitMs);
  }
}
