package quarry.meta.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import quarry.meta.bench.load.LedgerviewTables;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;

/** Which cluster to measure. */
final class TargetOptions {
  @Option(names = "--dir", description = "The folder of a local cluster that 'up' is running.")
  @Nullable Path dir;

  @Option(
      names = {"--seeds", "--addresses"},
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any nodes of a remote cluster, instead of --dir.")
  List<String> addresses = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:QUARRY_META_CREDENTIALS}",
      description = "For --seeds: a folder with write rights. Default: $QUARRY_META_CREDENTIALS.")
  @Nullable Path credentials;

  @Option(
      names = "--ledgerview",
      paramLabel = "DATABASE",
      description =
          "Ledgerview's SQLite file or JDBC URL, to time its lag and check its totals, or 'none'."
              + " Default: that of --dir. Give it to one shard.")
  @Nullable String ledgerview;

  void validate(CommandLine command) {
    if ((dir == null) == addresses.isEmpty()) {
      throw new ParameterException(command, "give either --dir or --seeds");
    }
  }

  QuarryClient.Builder client() throws IOException {
    if (dir != null) {
      return QuarryClient.builder(ClusterFile.read(dir).addresses());
    }
    QuarryClient.Builder remote = QuarryClient.builder(addresses);
    return credentials == null ? remote : remote.credentials(credentials);
  }

  @Nullable LedgerviewTables openLedgerview() throws IOException, SQLException {
    if (ledgerview != null) {
      return ledgerview.equals("none") ? null : new LedgerviewTables(ledgerview);
    }
    ClusterFile.Ledgerview local = dir == null ? null : ClusterFile.read(dir).ledgerview();
    return local == null ? null : new LedgerviewTables(local.database());
  }

  /** The ids and pids of the cluster's processes, if it is local. */
  Map<String, Long> processes() throws IOException {
    return dir == null ? Map.of() : ClusterFile.read(dir).pids();
  }
}
