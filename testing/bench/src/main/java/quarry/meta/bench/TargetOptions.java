package quarry.meta.bench;

import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.bench.load.LedgerviewTables;
import quarry.meta.launcher.ClusterOptions;

/** Which cluster to measure. */
final class TargetOptions extends ClusterOptions {

  @Option(
      names = "--ledgerview",
      paramLabel = "DATABASE",
      description =
          "Ledgerview's SQLite file or JDBC URL, to time its lag and check its totals, or 'none'."
              + " Default: that of --dir. Give it to one shard.")
  @Nullable String ledgerview;

  @Nullable LedgerviewTables openLedgerview() throws IOException, SQLException {
    if (ledgerview != null) {
      return ledgerview.equals("none") ? null : new LedgerviewTables(ledgerview);
    }
    String local = localDatabase();
    return local == null ? null : new LedgerviewTables(local);
  }
}
