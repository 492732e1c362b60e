package quarry.meta.faults.inject;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;

/** The processes that follow a rig's log: Ledgerview and the archiver. */
final class Consumers implements AutoCloseable {
  static final String ARCHIVER = "archiver";

  /** Exports then start from many bases, and faults meet one that is being copied. */
  private static final String BASE_INTERVAL = "30s";

  private static final int POLL_MS = 100;

  final List<ChildProcess> processes = new CopyOnWriteArrayList<>();
  final String database;

  /** Null until the archiver has started. */
  @Nullable Path archive;

  private final Path dir;

  Consumers(Path dir, @Nullable String postgres) {
    this.dir = dir;
    database =
        Objects.requireNonNullElse(
            postgres, dir.resolve(LocalCluster.LEDGERVIEW).resolve("ledgerview.db").toString());
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "stop-consumers"));
  }

  void startArchiver(List<String> seeds) throws IOException, InterruptedException {
    Path folder = dir.resolve(ARCHIVER).resolve("data");
    ChildProcess archiver =
        spawn(ARCHIVER, seeds, "archive", folder.toString(), "--base-interval", BASE_INTERVAL);
    awaitFile(archiver, folder.resolve("manifest"));
    archive = folder;
  }

  /** It reads the archive, if there is one by now. */
  void startMirror(List<String> seeds, boolean inventory) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("ledgerview", "run", "--database", database));
    arguments.addAll(List.of("--inventory=" + inventory, "--billing-period", "1s"));
    if (archive != null) {
      arguments.addAll(List.of("--archive", archive.toString()));
    }
    ChildProcess mirror = spawn(LocalCluster.LEDGERVIEW, seeds, arguments.toArray(String[]::new));
    if (isSqlite()) {
      awaitFile(mirror, Path.of(inventory ? inventory() : database));
    }
  }

  /** The database that holds the view {@code objects}. */
  String inventory() {
    return isSqlite() ? database + "-objects" : database;
  }

  @Override
  public void close() {
    processes.forEach(ChildProcess::kill);
  }

  private boolean isSqlite() {
    return !database.startsWith("jdbc:");
  }

  private ChildProcess spawn(String id, List<String> seeds, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(Commands.small(arguments));
    command.addAll(List.of("--seeds", String.join(",", seeds)));
    Path log = Files.createDirectories(dir.resolve(id)).resolve("output.log");
    ChildProcess child = new ChildProcess(id, command, log);
    processes.add(child);
    return child;
  }

  private static void awaitFile(ChildProcess maker, Path file)
      throws IOException, InterruptedException {
    while (Files.notExists(file)) {
      if (!maker.isAlive()) {
        throw new IOException(maker.id() + " has ended; see " + maker.log());
      }
      Thread.sleep(POLL_MS);
    }
  }
}
