package quarry.meta.faults.inject;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.meta.faults.workload.Crew;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;

/** Faults by signal. */
final class ProcessFaults {
  private static final Duration COMPACTION_WAIT = Duration.ofSeconds(12);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int LONGEST_CATCH_UP_MS = 3_000;

  private ProcessFaults() {}

  static Injury kill(Episode episode, List<String> wanted) throws IOException {
    List<String> ids = episode.take(wanted);
    killAtOnce(episode.rig, ids);
    keepSomeCopies(episode, ids);
    return Injury.survivable(ids, () -> restart(episode.rig, ids));
  }

  static Injury stop(Episode episode, List<String> wanted) throws IOException {
    List<String> ids = episode.take(wanted);
    ids.stream()
        .map(episode.rig::process)
        .map(ChildProcess::stop)
        .toList()
        .forEach(CompletableFuture::join);
    keepSomeCopies(episode, ids);
    return Injury.survivable(ids, () -> restart(episode.rig, ids));
  }

  static Injury pause(Episode episode, List<String> wanted) throws IOException {
    List<String> ids = episode.take(wanted);
    for (String id : ids) {
      episode.rig.process(id).pause();
    }
    return Injury.survivable(
        ids,
        () -> {
          for (String id : ids) {
            episode.rig.process(id).resume();
          }
        });
  }

  /** Kills processes and loses their start marks and unsynced data, as a power cut does. */
  static Injury reboot(Episode episode, List<String> wanted) throws IOException {
    Injury killed = kill(episode, wanted);
    for (String id : killed.targets()) {
      Disks.forgetMark(episode.rig.clusterId, id);
      episode.rig.disks.losePower(id);
    }
    return killed;
  }

  /**
   * Keeps Ledgerview and some nodes away until the others' logs have moved past them. When they are
   * back, and likely in the middle of a catch-up, it kills them once more.
   */
  static Injury leaveBehind(Episode episode) throws IOException, InterruptedException {
    Rig rig = episode.rig;
    List<String> wanted = new ArrayList<>(episode.someNodes());
    wanted.add(LocalCluster.LEDGERVIEW);
    Injury away = episode.random.nextBoolean() ? kill(episode, wanted) : pause(episode, wanted);
    List<String> others = rig.nodes().stream().filter(id -> !wanted.contains(id)).toList();
    long index = episode.recorder.highestIndex();
    long end = System.nanoTime() + COMPACTION_WAIT.toNanos();
    Crew crowd = episode.workload.startCrowd();
    while (System.nanoTime() - end < 0
        && others.stream()
            .flatMap(id -> rig.status(id).stream())
            .anyMatch(status -> status.getFirstLogIndex() <= index)) {
      Thread.sleep(POLL);
    }
    crowd.stop();
    return Injury.survivable(
        away.targets(),
        () -> {
          away.cure().apply();
          Thread.sleep(episode.random.nextInt(LONGEST_CATCH_UP_MS));
          bounce(rig, away.targets());
        });
  }

  /**
   * Brings back all but a minority of the voters that a fault has killed. The arguments vouch for a
   * disk, so a spoiled one does not get them.
   */
  static Injury restartMajority(Episode episode, Injury killed, String... arguments)
      throws IOException {
    List<String> voters = episode.shuffled(killed.targets());
    List<String> away = voters.subList(0, Math.min(episode.minority(), voters.size()));
    for (String id : voters.subList(away.size(), voters.size())) {
      episode.rig.process(id).restart(episode.isSpoiled(id) ? new String[0] : arguments);
    }
    return Injury.survivable(away, () -> restart(episode.rig, away));
  }

  /** Kills and restarts those that have not ended by themselves. */
  static void bounce(Rig rig, List<String> ids) throws IOException {
    List<String> alive = ids.stream().filter(id -> rig.process(id).isAlive()).toList();
    killAtOnce(rig, alive);
    restart(rig, alive);
  }

  /** Runs a second copy of a process beside the first. */
  static Injury duplicate(ChildProcess original) throws IOException {
    Process twin =
        Commands.process(original.command())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(original.log().toFile()))
            .start();
    Thread reaper = new Thread(twin::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(reaper);
    return Injury.survivable(
        List.of(original.id()),
        () -> {
          twin.destroyForcibly().waitFor();
          Runtime.getRuntime().removeShutdownHook(reaper);
        });
  }

  /** Leaves no time between the deaths for the others to act on. */
  static void killAtOnce(Rig rig, List<String> ids) {
    ids.forEach(id -> rig.process(id).handle().destroyForcibly());
    ids.forEach(id -> rig.process(id).kill());
  }

  static void restart(Rig rig, List<String> ids) throws IOException {
    for (String id : ids) {
      rig.process(id).restart();
    }
  }

  /** These become the old disks of later faults. */
  private static void keepSomeCopies(Episode episode, List<String> ids) throws IOException {
    for (String id : ids) {
      if (episode.rig.nodes().contains(id) && episode.random.nextInt(3) == 0) {
        episode.rig.disks.keepOldDisk(id, episode.random);
      }
    }
  }
}
