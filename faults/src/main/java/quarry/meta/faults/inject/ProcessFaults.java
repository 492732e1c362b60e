package quarry.meta.faults.inject;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.meta.launcher.Child;

/** Faults by signal. */
final class ProcessFaults {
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
        .map(Child::stop)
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

  /** Kills processes and loses their start marks, as a restart of their machines does. */
  static Injury reboot(Episode episode, List<String> wanted) throws IOException {
    Injury killed = kill(episode, wanted);
    for (String id : killed.targets()) {
      Disks.forgetMark(episode.rig.clusterId, id);
    }
    return killed;
  }

  /** Runs a second copy of a process beside the first. */
  static Injury duplicate(Child original) throws IOException {
    Process twin =
        new ProcessBuilder(original.command())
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
        episode.rig.disks.keepCopy(id);
      }
    }
  }
}
