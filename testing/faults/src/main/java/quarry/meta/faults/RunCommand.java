package quarry.meta.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.inject.Coverage;
import quarry.meta.faults.inject.FaultKind;
import quarry.meta.faults.inject.Nemesis;
import quarry.meta.faults.inject.Rig;
import quarry.meta.faults.workload.Workload;
import quarry.meta.launcher.SizeConverter;
import quarry.meta.storage.Disk;

/** The whole test, on a cluster of its own. */
@Command(
    name = "run",
    description = "Start a local cluster, inject faults under load, and check every promise.")
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private TrafficOptions traffic;

  @Option(
      names = "--dir",
      required = true,
      description = "A new or empty folder for the cluster, its logs and the history.")
  private Path dir;

  @Option(names = "--voters", description = "At least 3. Default: 5.")
  private int voters = 5;

  @Option(names = "--listeners", description = "At least 1. Default: 5.")
  private int listeners = 5;

  @Option(
      names = "--max-children",
      description = "Listeners per node. Default: 1, for a deep tree.")
  private int maxChildren = 1;

  @Option(
      names = "--log-retention",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Default: 512KiB, a few seconds of traffic.")
  private long retentionBytes = 512 << 10;

  @Option(names = "--base-port", description = "Default: any free ports.")
  private @Nullable Integer basePort;

  @Option(names = "--faults", description = "Go on until there have been this many.")
  private int minFaults;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "KIND",
      description = "Draw from these: ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> only = new ArrayList<>();

  @Option(
      names = "--volumes",
      description = "Give each node a disk that can fill, stall and lose power. Needs root.")
  private boolean volumes;

  @Option(
      names = "--faketime",
      paramLabel = "LIBRARY",
      description = "Run the nodes under this libfaketime, and step their clocks.")
  private @Nullable Path faketime;

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description = "Give Ledgerview this empty database, by JDBC URL. Default: an SQLite file.")
  private @Nullable String postgres;

  @Option(
      names = "--upgrade-from",
      paramLabel = "LIB",
      description =
          "Begin on the jars of 0.5.0 or 0.6.0 in this folder, and upgrade in a run of its own.")
  private @Nullable Path oldLib;

  @Option(
      names = "--operators",
      description = "Also back up, restore, import, bill and harm copies of files.")
  private boolean operators;

  @Option(
      names = "--ranges",
      description = "With --large, let each listener's memory hold only its own key ranges.")
  private boolean ranges;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Rig.Shape shape =
        new Rig.Shape(
            voters,
            listeners,
            maxChildren,
            retentionBytes,
            basePort,
            volumes,
            traffic.large,
            ranges,
            faketime,
            postgres,
            oldLib);
    validate(shape);
    PrintWriter out = spec.commandLine().getOut();
    Files.createDirectories(dir);
    out.printf("Seed %d, %d voters, %d listeners%n", traffic.seed, voters, listeners);
    List<Path> histories = new ArrayList<>();
    boolean covered;
    try (Rig rig = new Rig(dir.toAbsolutePath(), shape);
        Coverage coverage = new Coverage(rig)) {
      boolean well = true;
      if (oldLib != null) {
        histories.add(dir.resolve("upgrade.jsonl.gz"));
        well = record(rig, histories.getLast(), kindsWhileUpgrading(shape), true);
      }
      if (well) {
        histories.add(dir.resolve("history.jsonl.gz"));
        record(rig, histories.getLast(), kinds(shape), false);
      }
      covered = coverage.report(out, ranges);
    }
    int code = 0;
    for (Path history : histories) {
      code = Math.max(code, CheckCommand.check(history, out));
    }
    if (traffic.large && listeners > 1 && !covered) {
      out.println(
          "FAILED: a large run must reach the stores' disk reads, flushes and merges"
              + (ranges ? ", and route by key range" : ""));
      return 1;
    }
    return code;
  }

  /** Returns false if the cluster got stuck. */
  private boolean record(Rig rig, Path history, List<FaultKind> kinds, boolean upgrade)
      throws IOException, InterruptedException, SQLException {
    try (Recorder recorder = new Recorder(history);
        Workload workload = new Workload(rig.target(), recorder, traffic.seed, traffic.large)) {
      workload.start(traffic.rate);
      if (!upgrade) {
        workload.startBucketRaces();
      }
      if (operators && !upgrade) {
        workload.startOperators(dir.toAbsolutePath().resolve("operators"));
      }
      PrintWriter out = spec.commandLine().getOut();
      Nemesis nemesis = new Nemesis(rig, workload, recorder, kinds, traffic.seed, out);
      boolean well =
          nemesis.run(traffic.duration(), minFaults) && (!upgrade || rig.upgrade(recorder));
      if (well) {
        workload.finish();
      }
      return well;
    }
  }

  private List<FaultKind> kinds(Rig.Shape shape) {
    return (only.isEmpty() ? Arrays.stream(FaultKind.values()) : only.stream())
        .filter(kind -> kind != FaultKind.SWAP_RELEASE && kind.missingOption(shape).isEmpty())
        .toList();
  }

  /** Every other fault changes some nodes' release. */
  private List<FaultKind> kindsWhileUpgrading(Rig.Shape shape) {
    List<FaultKind> kinds = new ArrayList<>(kinds(shape));
    kinds.removeIf(kind -> !kind.suitsOldRelease());
    kinds.addAll(Collections.nCopies(Math.max(1, kinds.size()), FaultKind.SWAP_RELEASE));
    return kinds;
  }

  private void validate(Rig.Shape shape) throws IOException {
    traffic.validate(spec.commandLine());
    require(voters >= 3 && listeners >= 1, "faults need at least 3 voters and 1 listener");
    require(!ranges || (traffic.large && listeners >= 4), "--ranges needs --large and 4 listeners");
    for (FaultKind kind : only) {
      require(kind.missingOption(shape).isEmpty(), kind + " needs " + kind.missingOption(shape));
    }
    require(!kinds(shape).isEmpty(), "--only needs a fault for after the upgrade");
    require(faketime == null || Files.isRegularFile(faketime), faketime + " is not a file");
    require(oldLib == null || Files.isDirectory(oldLib), oldLib + " is not a folder");
    // The run empties and damages data folders, so it never takes one that it did not make.
    require(Files.notExists(dir) || Disk.list(dir).isEmpty(), dir + " is not empty");
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), problem);
    }
  }
}
