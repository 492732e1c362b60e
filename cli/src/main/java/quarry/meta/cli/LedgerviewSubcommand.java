package quarry.meta.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.ledgerview.host.ClientSource;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialect;

/** What the {@code ledgerview} commands share. Each connects only to what it needs. */
abstract class LedgerviewSubcommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final ObjectMapper JSON = new ObjectMapper();

  @Mixin private ClientOptions cluster;
  @Mixin Output output;

  @Option(
      names = "--database",
      paramLabel = "PATH_OR_URL",
      description =
          "An SQLite file, or jdbc:postgresql://HOST/NAME?user=USER. Default: that of --dir, or"
              + " $QUARRY_META_DATABASE, or ledgerview.db.")
  private @Nullable String location;

  Dialect database() throws IOException {
    if (location != null) {
      return Dialect.of(location);
    }
    String local = cluster.localDatabase();
    return Dialect.of(
        local != null
            ? local
            : System.getenv().getOrDefault("QUARRY_META_DATABASE", "ledgerview.db"));
  }

  DatabaseSnapshot readDatabase() throws IOException {
    return DatabaseSnapshot.open(database());
  }

  ClientSource connect() throws IOException {
    return ClientSource.connect(cluster.builder(TIMEOUT));
  }

  /** Prints a record as JSON, or else the text. */
  void print(Object result, String text) {
    output.print(() -> text, () -> json(result));
  }

  static ObjectNode json(Object value) {
    return JSON.valueToTree(value);
  }
}
