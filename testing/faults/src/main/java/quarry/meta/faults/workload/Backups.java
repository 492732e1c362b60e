package quarry.meta.faults.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.backup.BackupFile;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Contents;
import quarry.meta.faults.history.Event;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;

/**
 * Backs up the cluster and the archive in turn, restores each file as a new cluster, and records
 * what that serves. Half of the commands are first killed.
 */
final class Backups implements Chore {
  /** {@code restore --dir} wants those of one voter and three listeners. */
  private static final int PORTS = 12;

  private static final int ATTEMPTS = 3;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  private final Desk desk;
  private final String markedBucket;

  /** One at which all the buckets exist. */
  private final long bucketsIndex;

  private final Interrupter backups;
  private final Interrupter restores;

  /** Chosen while every node is up, so that it is not that of one that has been killed. */
  private final int basePort = LoopbackPorts.findFree(PORTS);

  private int turns;

  Backups(Desk desk, Session session) throws IOException {
    this.desk = desk;
    markedBucket = desk.buckets().getFirst() + "-marked";
    Session patient = session.withTimeout(READ_TIMEOUT);
    patient.createBucket(markedBucket);
    bucketsIndex =
        patient.updateBucket(markedBucket, BucketUpdate.of().complete(true).proved()).index();
    backups = new Interrupter(desk.random());
    restores = new Interrupter(desk.random());
  }

  @Override
  public void turn(boolean isLast) throws IOException, InterruptedException {
    Path file = desk.clear("backups").resolve("backup.qmb");
    Long asked =
        isLast || turns++ % 2 == 0
            ? null
            : desk.anyIndexIn(Archive.open(desk.archive()), bucketsIndex);
    long startUs = desk.recorder().nowUs();
    Path dir = file.resolveSibling("cluster");
    if (backUp(file, asked, isLast) && restore(file, dir)) {
      Map<String, Contents> found = read(dir);
      Call call = desk.answered("backup", startUs, BackupFile.verify(file).index());
      desk.recorder().record(new Event.Restore(call, asked, found));
    }
  }

  /** Returns whether there is a file, which must then be whole. */
  private boolean backUp(Path file, @Nullable Long asked, boolean isLast) {
    List<String> command =
        asked == null
            ? List.of("backup", file.toString(), desk.seeds())
            : List.of("backup", file.toString(), "--archive=" + desk.archive(), "--index=" + asked);
    boolean mayBeRefused = asked == null && !isLast;
    for (int attempt = 0; attempt < ATTEMPTS && Files.notExists(file); attempt++) {
      boolean kills = attempt == 0 && desk.random().nextBoolean();
      Output output = kills ? backups.runAndKill(command) : backups.run(command);
      desk.require(
          (output.code() == 0 && Files.exists(file))
              || (output.code() == Output.KILLED && kills)
              || (output.code() == Output.UNAVAILABLE && mayBeRefused),
          String.join(" ", command),
          output);
    }
    return Files.exists(file);
  }

  private boolean restore(Path file, Path dir) {
    List<String> command =
        List.of(
            "restore", file.toString(), "--dir=" + dir, "--voters=1", "--base-port=" + basePort);
    boolean kills = desk.random().nextBoolean();
    if (kills && restores.runAndKill(command).code() == 0) {
      return true;
    }
    Output output = restores.run(command);
    boolean wasDone = kills && output.text().contains("already holds a cluster");
    return desk.require(output.code() == 0 || wasDone, "restore", output);
  }

  private Map<String, Contents> read(Path dir) throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).listeners(0).small().withoutLedgerview());
    try (QuarryClient client =
        QuarryClient.builder(cluster.describe().addresses()).timeout(READ_TIMEOUT).build()) {
      Map<String, Contents> found = new TreeMap<>();
      for (String bucket : desk.buckets()) {
        Contents contents = Contents.EMPTY;
        for (ObjectInfo object :
            client.listAll(ListQuery.of(bucket).fullRecords()).objects().toList()) {
          contents = contents.withVersioned(NativeApi.item(object));
        }
        found.put(bucket, contents);
      }
      Optional<BucketInfo> marked = client.statBucket(markedBucket);
      String problem =
          marked.filter(bucket -> !bucket.complete()).isPresent() ? "" : "it is " + marked;
      desk.recorder().record(new Event.Audit("restoring a bucket without its mark", problem));
      return found;
    } finally {
      cluster.discard();
    }
  }
}
