package quarry.meta.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.host.ClientSource;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialects;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.ErrorCode;

/** What the {@code ledgerview} commands share. Each connects only to what it needs. */
abstract class LedgerviewSubcommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BRIEF_TIMEOUT = Duration.ofSeconds(2);
  private static final ObjectMapper JSON = new ObjectMapper();

  @Mixin ClientOptions cluster;
  @Mixin Output output;

  @Option(
      names = "--database",
      paramLabel = "PATH_OR_URL",
      description =
          "An SQLite file, or jdbc:postgresql://HOST/NAME?user=USER. Default: that of --dir, or"
              + " $QUARRY_META_DATABASE, or ledgerview.db.")
  private @Nullable String location;

  /**
   * Users' views run in this process, and the PostgreSQL driver sends its time zone. What is stored
   * must not differ between two machines' mirrors.
   */
  @Override
  public final Integer call() throws Exception {
    Locale.setDefault(Locale.ROOT);
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    try {
      return run();
    } catch (DatabaseException | QuarryException | ExecutionException e) {
      Throwable failure = e instanceof ExecutionException ? e.getCause() : e;
      if (failure instanceof DatabaseException lost && lost.connectionFailed()) {
        return run();
      } else if (failure instanceof QuarryException refusal
          && cluster.seedsWithHistory().historyId() == 0) {
        WrongDatabaseException.checkHistory("The database", refusal);
      }
      throw e;
    }
  }

  /** Returns the exit code. Is called once more if the connection to the database fails. */
  abstract int run() throws IOException, InterruptedException, ExecutionException;

  Dialect database() throws IOException {
    if (location != null) {
      return Dialects.of(location);
    }
    String local = cluster.localDatabase();
    return Dialects.of(
        local != null
            ? local
            : System.getenv().getOrDefault("QUARRY_META_DATABASE", "ledgerview.db"));
  }

  DatabaseSnapshot readDatabase() throws IOException {
    return DatabaseSnapshot.open(database());
  }

  /** Keeps to the history that the seeds name, or else to the database's. */
  ClientSource connect() throws IOException {
    return connectTo(knownHistory());
  }

  /** A history of 0 stands for the first that answers. */
  ClientSource connectTo(long historyId) throws IOException {
    ClientSource source = connect(historyId, TIMEOUT);
    try {
      if (cluster.credentials() != null && !new SourceReader(source).seesAllBuckets()) {
        throw new IllegalArgumentException(
            "this credential sees only some buckets, so totals made with it would be wrong");
      }
      return source;
    } catch (RuntimeException e) {
      source.close();
      throw e;
    }
  }

  /** For a command that can do without the cluster: null unless the user has said where it is. */
  @Nullable ClientSource connectIfNamed() throws IOException {
    return cluster.isNamed() ? connect(knownHistory(), BRIEF_TIMEOUT) : null;
  }

  /** The seeds' history, or else the database's, or else 0. */
  long knownHistory() throws IOException {
    long named = cluster.seedsWithHistory().historyId();
    return named != 0 ? named : DatabaseSnapshot.historyIdOf(database());
  }

  private ClientSource connect(long historyId, Duration timeout) throws IOException {
    Seeds given = cluster.seedsWithHistory();
    try {
      return ClientSource.connect(
          cluster.builder(given.withHistory(historyId)).timeout(cluster.timeoutOr(timeout)));
    } catch (QuarryException e) {
      boolean isMirrored = given.historyId() == 0 && historyId == knownHistory();
      if (e.code() != ErrorCode.WRONG_CLUSTER || !isMirrored) {
        throw e;
      }
      // The database's own checks refuse the cluster that is there instead, and say what to do.
      return ClientSource.connect(cluster.builder(timeout));
    }
  }

  /** Prints a record as JSON, or else the text. */
  void print(Object result, String text) {
    output.print(() -> text, () -> json(result));
  }

  static ObjectNode json(Object value) {
    return JSON.valueToTree(value);
  }
}
