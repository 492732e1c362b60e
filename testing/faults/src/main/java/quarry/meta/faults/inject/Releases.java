package quarry.meta.faults.inject;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.workload.Patience;
import quarry.meta.launcher.Commands;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;

/** Moves a rig's nodes between release 0.5.0 and this build, each on its own folder. */
final class Releases {
  private final Path oldLib;
  private final Map<String, List<String>> newCommands = new HashMap<>();

  private final Set<String> onOldRelease = new TreeSet<>();

  /** Runs with the old jars first on its class path, so the folder is the old release's. */
  static final class Formatter {
    private Formatter() {}

    static void main(String[] arguments) throws IOException {
      Node.format(NodeConfig.read(Path.of(arguments[0])));
    }
  }

  Releases(Path oldLib) {
    this.oldLib = oldLib.toAbsolutePath();
  }

  void format(Path config) throws IOException {
    List<String> command = new ArrayList<>(asOld(Commands.small(config.toString())));
    int classPath = command.indexOf("-cp") + 1;
    command.set(
        classPath,
        command.get(classPath) + File.pathSeparator + System.getProperty("java.class.path"));
    command.set(classPath + 1, Formatter.class.getName());
    if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new IOException("the release in " + oldLib + " could not create a voter");
    }
  }

  /** Every node starts on the old release. */
  List<String> firstCommand(String id, List<String> command) {
    newCommands.put(id, command);
    onOldRelease.add(id);
    return asOld(command);
  }

  /** Stops or kills some nodes. They come back on this build or, a third of the time, the old. */
  Injury swap(Episode episode) throws IOException {
    List<String> wanted = episode.someNodes();
    Injury down =
        episode.random.nextBoolean()
            ? ProcessFaults.stop(episode, wanted)
            : ProcessFaults.kill(episode, wanted);
    for (String id : down.targets()) {
      if (onOldRelease.contains(id)) {
        useNew(episode.rig, id);
      } else if (episode.random.nextInt(3) == 0) {
        useOld(episode, id);
      }
    }
    return down;
  }

  /** Restarts the remaining old nodes one at a time, and raises the format level. */
  boolean finish(Rig rig, Recorder recorder) throws IOException, InterruptedException {
    for (String id : List.copyOf(onOldRelease)) {
      rig.process(id).stop().join();
      useNew(rig, id);
      rig.process(id).restart();
      long index = recorder.highestIndex();
      if (!Patience.await(recorder, () -> rig.problems(index))) {
        return false;
      }
    }
    return Patience.await(
        recorder,
        () -> {
          try {
            rig.client.admin().upgrade();
            return List.of();
          } catch (QuarryException e) {
            return List.of("upgrade failed: " + e);
          }
        });
  }

  private void useNew(Rig rig, String id) {
    onOldRelease.remove(id);
    rig.process(id).setCommand(newCommands.getOrDefault(id, List.of()));
  }

  private void useOld(Episode episode, String id) {
    onOldRelease.add(id);
    episode.rig.process(id).setCommand(asOld(episode.rig.process(id).command()));
  }

  private List<String> asOld(List<String> command) {
    List<String> old = new ArrayList<>(command);
    old.set(old.indexOf("-cp") + 1, oldLib + "/internal/*" + File.pathSeparator + oldLib + "/*");
    String libraries = System.getProperty("java.library.path");
    String architecture = Path.of(libraries).getFileName().toString();
    old.replaceAll(
        word -> word.replace("path=" + libraries, "path=" + oldLib + "/native/" + architecture));
    return old;
  }
}
