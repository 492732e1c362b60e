package quarry.meta.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.report.Op;
import quarry.meta.bench.report.Result;
import quarry.meta.bench.report.Totals;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** The generator must pass an honest service, and catch each way in which one could lie. */
class RunTest {
  private final ModelService model = new ModelService();
  private Dataset dataset = new Dataset(Workload.MIX.layout(), 8000);
  private @Nullable Integer maxStalenessMs;

  @ParameterizedTest
  @EnumSource(
      names = {
        "MIX",
        "ENGINES",
        "ICEBERG",
        "COLD_WRITES",
        "FLAT",
        "HOT_KEY",
        "HERD",
        "LONG_KEYS",
        "WIDE_DIRECTORY"
      })
  void anHonestServicePassesAndEndsWithTheExpectedTotals(Workload workload) throws Exception {
    dataset = new Dataset(workload.layout(), 8000);
    Totals loaded = load();
    Result result = run(workload, model::answer, Plan.Shard.ONLY, null);
    assertThat(result.examples()).isEmpty();
    assertThat(result.tally().reads().answered()).isBetween(9000L, 11_000L);
    assertThat(totals().rows()).isEqualTo(loaded.plus(result.written()).rows());
  }

  @Test
  void coldWritesDeleteLoadedKeysAndPutThemBack() throws Exception {
    Totals loaded = load();
    AtomicInteger deletes = new AtomicInteger();
    Sessions counting =
        sessions(
            request -> {
              deletes.addAndGet(request.getWrite().hasDelete() ? 1 : 0);
              return model.answer(request);
            });
    Plan plan =
        new Plan(Workload.COLD_WRITES, dataset, 0, 2000, 0, 1, 7, Plan.Shard.ONLY, 1, null, null);

    Result result = new Run(plan, counting, null, _ -> {}).run(null, _ -> {});

    assertThat(result.examples()).isEmpty();
    assertThat(deletes).hasValueBetween(800, 1100);
    assertThat(totals().rows()).isEqualTo(loaded.rows());
  }

  @Test
  void aShuffledLoadPutsTheSameKeysOnceEachInAnotherOrder() throws Exception {
    List<String> ordered = keysLoaded(false);

    List<String> shuffled = keysLoaded(true);

    assertThat(ordered).hasSize(8000).isSorted();
    assertThat(shuffled.stream().sorted().toList()).isEqualTo(ordered);
    long rises =
        IntStream.range(1, 8000)
            .filter(i -> shuffled.get(i - 1).compareTo(shuffled.get(i)) < 0)
            .count();
    assertThat(rises).isLessThan(7000);
  }

  private List<String> keysLoaded(boolean shuffled) throws Exception {
    List<String> keys = new CopyOnWriteArrayList<>();
    ModelService empty = new ModelService();
    Sessions sessions =
        sessions(
            request -> {
              String bucket = request.getWrite().getBucket();
              keys.addAll(
                  request.getWrite().getBatch().getOpsList().stream()
                      .map(op -> bucket + "/" + op.getPut().getRecord().getKey().toStringUtf8())
                      .toList());
              return empty.answer(request);
            });
    new Loader(dataset, shuffled, sessions, _ -> {}).loadOrAwait(Plan.Shard.ONLY);
    return keys;
  }

  @Test
  void aRerunLoadsNothingAndAcceptsWhatTheFirstRunLeft() throws Exception {
    load();
    run(model::answer);
    assertThat(
            new Loader(dataset, false, sessions(model::answer), _ -> {})
                .loadOrAwait(Plan.Shard.ONLY))
        .isNull();
    assertThat(run(model::answer).examples()).isEmpty();
  }

  @Test
  void aReadThatNamesAnOldIndexIsWrong() throws Exception {
    load();
    Result result =
        run(
            request -> {
              Reply reply = model.answer(request);
              return request.hasWrite() ? reply : reply.toBuilder().setIndex(1).build();
            });
    assertThat(result.examples()).anyMatch(example -> example.contains("stale"));
  }

  @ParameterizedTest
  @CsvSource({"50, true", "2000, false"})
  void aReplicaThatStandsStillIsWrongOnlyPastTheBound(int boundMs, boolean isWrong)
      throws Exception {
    ModelService frozen = new ModelService();
    new Loader(dataset, false, sessions(frozen::answer), _ -> {}).loadOrAwait(Plan.Shard.ONLY);
    load();
    maxStalenessMs = boundMs;
    // It thaws a second after its first answer, however late the run starts.
    AtomicLong first = new AtomicLong();
    LongPredicate isFrozenAt =
        now -> now - first.updateAndGet(at -> at == 0 ? now : at) < 1_000_000_000L;

    Result result =
        run(
            request ->
                request.getMaxStalenessMs() == boundMs && isFrozenAt.test(System.nanoTime())
                    ? frozen.answer(request)
                    : model.answer(request));

    assertThat(result.wrong() > 0).isEqualTo(isWrong);
  }

  @Test
  void aLostPutIsMissedInListings() throws Exception {
    load();
    Result result = run(losing(request -> request.getWrite().hasPut() || request.hasStat()));
    assertThat(result.wrong()).isPositive();
  }

  @Test
  void aLostDeleteIsWrong() throws Exception {
    load();
    assertThat(run(losing(request -> request.getWrite().hasDelete())).wrong()).isPositive();
  }

  @Test
  void aLostDeleteOfAnOldKeyIsWrong() throws Exception {
    dataset = new Dataset(Workload.ICEBERG.layout(), 8000);
    load();
    var service = losing(request -> request.getWrite().hasDelete());
    assertThat(run(Workload.ICEBERG, service, Plan.Shard.ONLY, null).wrong()).isPositive();
  }

  @Test
  void writesOfUnknownOutcomeAreTooSlowButStillCountedInTheTotals() throws Exception {
    Totals loaded = load();
    AtomicInteger writes = new AtomicInteger();
    Reply unknown = Replies.error(ErrorCode.OUTCOME_UNKNOWN, "");
    Result result =
        run(
            request ->
                switch (request.hasWrite() ? writes.incrementAndGet() % 10 : -1) {
                  case 0 -> unknown;
                  case 1 -> Replies.unavailable("");
                  case 2 -> unknown.toBuilder().setIndex(model.answer(request).getIndex()).build();
                  default -> model.answer(request);
                });
    assertThat(result.wrong()).isZero();
    assertThat(result.tally().of(Op.WRITE).failed()).isPositive();
    assertThat(result.withinLimits()).isFalse();
    assertThat(totals().rows()).isEqualTo(loaded.plus(result.written()).rows());
  }

  @Test
  void shardsMergeThroughTheirFiles(@TempDir Path dir) throws Exception {
    Totals loaded = load();
    Instant begin = Instant.now().plusSeconds(3);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<Result> second =
          threads.submit(() -> run(Workload.MIX, model::answer, new Plan.Shard(1, 2), begin));
      run(Workload.MIX, model::answer, new Plan.Shard(0, 2), begin).write(dir.resolve("0"));
      second.get().write(dir.resolve("1"));
    }
    Result first = Result.read(dir.resolve("0"));
    Result merged = Result.merge(List.of(first, Result.read(dir.resolve("1"))));
    assertThat(merged.examples()).isEmpty();
    assertThat(merged.tally().reads().answered()).isBetween(9000L, 11_000L);
    assertThat(totals().rows()).isEqualTo(loaded.plus(merged.written()).rows());
    assertThatThrownBy(() -> Result.merge(List.of(first, first))).hasMessageContaining("shards");
  }

  /** Acknowledges matching writes without making them, and refuses matching reads. */
  private Function<Request, Reply> losing(Predicate<Request> lost) {
    return request -> {
      if (!lost.test(request)) {
        return model.answer(request);
      }
      return request.hasWrite()
          ? model.answer(Requests.createBucket("elsewhere"))
          : Replies.unavailable("");
    };
  }

  private Totals load() throws Exception {
    Totals loaded =
        new Loader(dataset, false, sessions(model::answer), _ -> {}).loadOrAwait(Plan.Shard.ONLY);
    assertThat(loaded).isNotNull().extracting(Totals::rows).isEqualTo(totals().rows());
    return totals();
  }

  private Totals totals() {
    return model.totals(dataset.bucketPrefix());
  }

  private Result run(Function<Request, Reply> service) throws Exception {
    return run(Workload.MIX, service, Plan.Shard.ONLY, null);
  }

  private Result run(
      Workload workload,
      Function<Request, Reply> service,
      Plan.Shard shard,
      @Nullable Instant begin)
      throws Exception {
    Plan plan = new Plan(workload, dataset, 10_000, 2000, 0, 1, 7, shard, 1, begin, maxStalenessMs);
    return new Run(plan, sessions(service), null, _ -> {}).run(null, _ -> {});
  }

  private static Sessions sessions(Function<Request, Reply> service) {
    Sender handler = (request, done) -> done.accept(service.apply(request));
    return new Sessions(List.of(handler), List.of(handler), List.of(), 0);
  }
}
