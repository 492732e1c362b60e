package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupInfo;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.UpCommand;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;

@Command(
    sortOptions = false,
    description =
        "Create a new cluster from a backup. The old one's nodes and cursors are refused.")
final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "Made by 'backup'.")
  private Path file;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Create this voter, in place of 'node --create'. Run it for every voter.")
  private @Nullable Path config;

  @Option(names = "--dir", paramLabel = "D", description = "Create a local cluster for 'up'.")
  private @Nullable Path dir;

  @Option(names = "--voters", paramLabel = "N", description = "With --dir. Default: 5.")
  private @Nullable Integer voters;

  @Option(names = "--base-port", paramLabel = "PORT", description = "With --dir. Default: 7100.")
  private int basePort = UpCommand.DEFAULT_BASE_PORT;

  @Option(
      names = "--check",
      description = "Only read the backup against its checksums, count and digest.")
  private boolean check;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if ((config != null ? 1 : 0) + (dir != null ? 1 : 0) + (check ? 1 : 0) != 1) {
      throw new IllegalArgumentException("give one of --config, --dir and --check");
    }
    output.err().println("Checking " + file);
    BackupInfo info = BackupFile.verify(file);
    if (config != null) {
      restore(NodeConfig.read(config));
    } else if (dir != null) {
      LocalCluster.create(new ClusterSpec(dir).voters(voters).basePort(basePort), this::restore);
    }
    String done = check ? "The backup is whole, with" : "Restored";
    output.print(() -> BackupText.describe(done, info), () -> BackupText.toJson(info));
    return ExitCode.OK;
  }

  private void restore(NodeConfig voter) throws IOException {
    output.err().println("Loading " + voter.id());
    Node.restore(voter, file);
  }
}
