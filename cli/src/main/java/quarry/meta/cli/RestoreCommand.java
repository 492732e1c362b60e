package quarry.meta.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.archive.Archive;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupInfo;
import quarry.meta.backup.BackupLoad;
import quarry.meta.files.Presence;
import quarry.meta.launcher.NewNodesOptions;
import quarry.meta.remote.Location;
import quarry.meta.storage.BulkLoad;

@Command(
    sortOptions = false,
    description =
        "Create a new cluster from a backup or an archive. The old one's nodes and cursors are"
            + " refused.")
final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "Made by 'backup'. It may be s3://BUCKET/KEY.")
  private @Nullable Location file;

  @Mixin private PastOptions past;
  @Mixin private ScratchOption scratch;

  @Mixin private NewNodesOptions nodes;

  @Option(
      names = "--check",
      description = "Only read the backup against its checksums, count and digest.")
  private boolean check;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if ((nodes.hasConfig() ? 1 : 0) + (nodes.hasDir() ? 1 : 0) + (check ? 1 : 0) != 1) {
      throw new IllegalArgumentException("give one of --config, --dir and --check");
    }
    Optional<Archive> archive = past.open();
    if (archive.isPresent() == (file != null)) {
      throw new IllegalArgumentException("give either FILE or --archive");
    } else if ((file instanceof Location.Local(Path path) && Presence.isDirectory(path))
        || (file instanceof Location.Remote object && object.isFolder())) {
      throw new IllegalArgumentException(file + " is a folder; name an archive with --archive");
    }
    BackupInfo info = file != null ? restore(file) : restore(archive.orElseThrow());
    String done = check ? "The backup is whole, with" : "Restored";
    output.print(() -> BackupText.describe(done, info), () -> BackupText.toJson(info));
    return ExitCode.OK;
  }

  private BackupInfo restore(Archive archive) throws IOException {
    if (nodes.hasConfig() && !past.namesPoint()) {
      throw new IllegalArgumentException(
          "every voter needs the same point; give --index or --time");
    }
    long index = past.indexIn(archive);
    return restoreTemporary(
        backup -> {
          output.err().println("Replaying the archive to index " + index);
          BackupCommand.fromArchive(archive, index, backup, output);
        });
  }

  private BackupInfo restore(Location backup) throws IOException {
    if (backup instanceof Location.Local(Path path)) {
      return restoreFile(path);
    } else if (check) {
      return verify(backup);
    }
    return restoreTemporary(
        copy -> {
          output.err().println("Downloading " + backup);
          try (InputStream in = backup.read()) {
            Files.copy(in, copy);
          }
        });
  }

  private BackupInfo restoreTemporary(IOConsumer<Path> writer) throws IOException {
    Path folder = Files.createTempDirectory(scratch.folder(), "quarry-meta-restore");
    Path backup = folder.resolve("backup.qmb");
    folder.toFile().deleteOnExit();
    backup.toFile().deleteOnExit();
    try {
      writer.accept(backup);
      return restoreFile(backup);
    } finally {
      Files.deleteIfExists(backup);
      Files.delete(folder);
    }
  }

  private BackupInfo verify(Location backup) throws IOException {
    output.err().println("Checking " + backup);
    return BackupFile.read(backup, new BackupFile.Visitor() {});
  }

  private BackupInfo restoreFile(Path path) throws IOException {
    output.err().println((check ? "Checking " : "Loading ") + path);
    BackupLoad backup = new BackupLoad(path);
    if (check) {
      return backup.check();
    } else if (nodes.clusterId().equals(Optional.of(backup.clusterId()))) {
      throw new IllegalArgumentException(
          "a restored cluster needs a new identity; make one with 'quarry-meta init'");
    }
    nodes.load(backup, BulkLoad.Sharing.COPIES);
    return backup.info();
  }
}
