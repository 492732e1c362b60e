package quarry.meta.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.load.Clients;
import quarry.meta.bench.load.KeyShare;
import quarry.meta.bench.load.LedgerviewTables;
import quarry.meta.bench.load.Loader;
import quarry.meta.bench.load.Plan;
import quarry.meta.bench.load.Run;
import quarry.meta.bench.load.Sessions;
import quarry.meta.bench.load.Workload;
import quarry.meta.bench.lone.LoneReaders;
import quarry.meta.bench.report.Result;
import quarry.meta.bench.report.Totals;
import quarry.meta.client.routing.RoutingOptions;

/** {@code quarry-meta bench}. Its options are stable, so that versions can be compared. */
@Command(
    name = "bench",
    sortOptions = false,
    subcommands = {CreateCommand.class, MergeCommand.class},
    description = {
      "Load a running cluster, then time and check open-loop reads and writes.",
      "Keys that an earlier run loaded are reused. Exits with 1 if any answer was wrong."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final int LONGEST_DEFAULT_WARM_UP_SECONDS = 20;
  private static final int MAX_SECONDS = 3600;
  private static final int MAX_RATE = 100_000_000;

  /** Well below the time after which the checker forgets a removed key. */
  private static final int MAX_STALENESS_MS = 10_000;

  @Spec CommandSpec command;
  @Mixin TargetOptions target;
  @Mixin ProtocolOptions protocol;

  @Option(names = "--keys", paramLabel = "N", description = "Keys to load. Default: 1000000.")
  long keys = 1_000_000;

  @Option(names = "--reads", paramLabel = "R", description = "Reads per second. Default: 20000.")
  int reads = 20_000;

  @Option(names = "--writes", paramLabel = "W", description = "Writes per second. Default: 2000.")
  int writes = 2000;

  @Option(names = "--seconds", paramLabel = "S", description = "Time to measure. Default: 30.")
  int seconds = 30;

  @Option(
      names = "--warm-up",
      paramLabel = "S",
      description = "Untimed seconds first. Default: as --seconds, up to 20.")
  @Nullable Integer warmUp;

  @Option(names = "--workload", paramLabel = "NAME", description = "${COMPLETION-CANDIDATES}.")
  Workload workload = Workload.MIX;

  @Option(
      names = "--max-staleness-ms",
      paramLabel = "MS",
      description = "Send bounded-stale reads, and check that bound. Default: linearizable reads.")
  @Nullable Integer maxStalenessMs;

  @Option(names = "--seed", description = "Default: a fresh one, or one drawn from --start-at.")
  @Nullable Long seed;

  @Option(names = "--load-only", description = "Load the keys and stop.")
  boolean loadOnly;

  @Option(names = "--shuffled", description = "Load the keys in no order.")
  boolean shuffled;

  @Option(
      names = "--search",
      description = "Find the highest read rate that keeps every p99 limit, starting at --reads.")
  boolean search;

  @Option(
      names = "--steps",
      description = "Run once for each line 'READS WARM-UP SECONDS' of standard input.")
  boolean takesSteps;

  @Option(names = "--steady", description = "Never double the rates.")
  boolean steady;

  @Option(
      names = "--shard",
      paramLabel = "K/N",
      description =
          "Be process K, from 0, of N that share the rates. Shard 0 loads the keys. Needs"
              + " --start-at; combine the --result files with 'bench merge'.")
  String shard = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "When the warm-up begins, as printed by date +%%s.")
  @Nullable Long startAt;

  @Option(names = "--connections", paramLabel = "N", description = "For reads. Default: 200.")
  int connections = 200;

  @Option(
      names = "--max-listeners",
      paramLabel = "N",
      description = "How many listeners each I/O thread reads from. Default: 24.")
  int maxListeners = RoutingOptions.DEFAULT_MAX_LISTENERS;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "I/O threads for reads; half as many send. Default: from the cores and rate.")
  @Nullable Integer threads;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description =
          "Share the reads among N clients with default settings. Default: one large client.")
  @Nullable Integer smallClients;

  @Option(
      names = "--owned-by",
      paramLabel = "HOST:PORT",
      description = "Read only the key ranges that this listener owns. Default: all keys.")
  @Nullable String ownedBy;

  @Mixin OutputOptions output;

  @Option(names = "--result", paramLabel = "FILE", description = "Save everything measured.")
  @Nullable Path resultFile;

  private int trials;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    validate();
    PrintWriter err = command.commandLine().getErr();
    Plan plan = plan();
    try (LedgerviewTables ledgerview = loadOnly ? null : target.openLedgerview();
        Clients clients = openClients()) {
      Sessions sessions = clients.sessions();
      Loader loader = new Loader(plan.dataset(), shuffled, sessions, err::println);
      Totals loaded = loader.loadOrAwait(plan.shard());
      if (!protocol.urls.isEmpty()) {
        loader.markComplete();
      }
      if (loadOnly) {
        return 0;
      }
      try (LoneReaders lone = protocol.open(target, sessions, connections, ioThreads())) {
        if (lone != null) {
          err.println(lone.awaitOpen());
          String bucket = plan.dataset().directoryOf(0).bucket();
          sessions =
              sessions.withLoneReaders(
                  lone.senders(),
                  protocol.isS3() ? Sessions.Answers.WITHOUT_LOCATIONS : Sessions.Answers.WHOLE,
                  bucket);
        }
        return measure(plan, sessions, ledgerview, loaded);
      }
    }
  }

  private Clients openClients() throws IOException {
    if (!protocol.usesClient()) {
      return new Clients(target.builder(), 1);
    }
    return smallClients == null
        ? new Clients(target.builder(), connections, maxListeners, ioThreads())
        : new Clients(target.builder(), smallClients);
  }

  private int measure(
      Plan plan, Sessions sessions, @Nullable LedgerviewTables ledgerview, @Nullable Totals loaded)
      throws IOException, SQLException, InterruptedException {
    PrintWriter err = command.commandLine().getErr();
    KeyShare read =
        ownedBy == null
            ? KeyShare.all(plan.dataset())
            : KeyShare.ownedBy(ownedBy, plan.dataset(), sessions);
    Steps steps = new Steps(new BufferedReader(new InputStreamReader(System.in, UTF_8)), plan);
    int exitCode = 0;
    Plan next = takesSteps ? steps.next() : plan;
    while (next != null) {
      Plan step = next;
      RateSearch.Trial trial =
          rate -> {
            Totals known = trials == 0 ? loaded : null;
            return new Run(
                    step.with(rate, step.warmUpSeconds(), step.seconds()),
                    sessions,
                    ledgerview,
                    err::println)
                .reading(read)
                .asTrial(trials++)
                .steady(steady)
                .run(known, new CpuUse(target.processes(), step.seconds(), err::println));
          };
      Result result =
          search ? RateSearch.highest(step.reads(), trial, err::println) : trial.run(step.reads());
      if (resultFile != null) {
        result.write(resultFile);
      }
      exitCode = output.present(result, command.commandLine().getOut());
      next = takesSteps && exitCode == 0 ? steps.next() : null;
    }
    return exitCode;
  }

  private Plan plan() {
    Instant begin = startAt == null ? null : Instant.ofEpochSecond(startAt);
    return new Plan(
        workload,
        new Dataset(workload.layout(), keys),
        reads,
        writes,
        Objects.requireNonNullElse(warmUp, Math.min(seconds, LONGEST_DEFAULT_WARM_UP_SECONDS)),
        seconds,
        seed != null ? seed : startAt != null ? startAt : new SecureRandom().nextLong(1L << 53),
        Plan.Shard.parse(shard),
        Math.ceilDiv(ioThreads(), 2),
        begin,
        maxStalenessMs);
  }

  private int ioThreads() {
    return threads != null ? threads : Clients.threadsFor(workload, search ? MAX_RATE : reads);
  }

  private void validate() {
    target.requireNamed(command.commandLine());
    requireRange("--keys", keys, 1, workload.layout().maxKeys());
    requireRange("--reads", reads, search ? 1 : 0, MAX_RATE);
    requireRange("--writes", writes, 0, MAX_RATE);
    requireRange("--seconds", seconds, 1, MAX_SECONDS);
    requireRange("--warm-up", Objects.requireNonNullElse(warmUp, 0), 0, MAX_SECONDS);
    requireRange(
        "--max-staleness-ms", Objects.requireNonNullElse(maxStalenessMs, 1), 1, MAX_STALENESS_MS);
    requireRange("--connections", connections, 1, 60_000);
    requireRange("--max-listeners", maxListeners, 1, 60_000);
    requireRange("--clients", Objects.requireNonNullElse(smallClients, 1), 1, 10_000);
    var given = command.commandLine().getParseResult();
    require(
        smallClients == null
            || (protocol.usesClient()
                && !given.hasMatchedOption("--connections")
                && !given.hasMatchedOption("--max-listeners")),
        "--clients cannot be combined with --connections, --max-listeners or --protocol");
    requireRange("--threads", ioThreads(), 1, 256);
    require(
        Plan.Shard.parse(shard).count() == 1 || loadOnly || startAt != null,
        "--shard needs --start-at, the same for every shard");
    String problem = protocol.problem();
    require(problem == null, String.valueOf(problem));
    require(!protocol.isS3() || maxStalenessMs == null, "S3 has no bounded-stale reads");
    require(!search || startAt == null, "--search cannot be sharded or given a start time");
    require(!takesSteps || startAt == null, "--steps cannot be sharded or given a start time");
    require(
        workload != Workload.ICEBERG || Plan.Shard.parse(shard).count() == 1,
        "iceberg cannot be sharded, since another shard's delete would look like a lost key");
  }

  private void requireRange(String option, long value, long min, long max) {
    require(value >= min && value <= max, option + " must be from " + min + " to " + max);
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new ParameterException(command.commandLine(), problem);
    }
  }
}
