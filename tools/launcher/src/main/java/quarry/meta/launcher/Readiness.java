package quarry.meta.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.NodeStatus;

/** Asks a local cluster's processes how they are, and waits for them. Thread-safe. */
final class Readiness implements AutoCloseable {
  /** Long enough to replay a large log on a busy machine. */
  private static final Duration LIMIT = Duration.ofMinutes(5);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(50);

  private final QuarryClient client;

  Readiness(List<String> addresses) {
    client = QuarryClient.builder(addresses).timeout(STATUS_TIMEOUT).build();
  }

  @Nullable NodeStatus status(String address) {
    try {
      return client.admin().status(address);
    } catch (QuarryException silent) {
      return null;
    }
  }

  /** Returns the leader's id. */
  String awaitLeader(List<String> voters) throws IOException, InterruptedException {
    Instant end = Instant.now().plus(LIMIT);
    while (Instant.now().isBefore(end)) {
      for (String address : voters) {
        NodeStatus status = status(address);
        if (status != null && status.getRole().equals("leader") && status.getReady()) {
          return status.getId();
        }
      }
      Thread.sleep(POLL);
    }
    throw new IOException("no voter became the leader within " + LIMIT.toMinutes() + " minutes");
  }

  /** A node can depend on any other to get ready, so the end of any is a failure. */
  void awaitNode(Child node, String address, List<Child> all)
      throws IOException, InterruptedException {
    Instant end = Instant.now().plus(LIMIT);
    for (NodeStatus status; (status = status(address)) == null || !status.getReady(); ) {
      pause(node, all, end, status == null ? "it does not answer" : status.getProblem());
    }
  }

  static void awaitMirror(Child mirror, Path database) throws IOException, InterruptedException {
    Instant end = Instant.now().plus(LIMIT);
    while (!hasView(database)) {
      pause(mirror, List.of(mirror), end, "it has not built its first view");
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private static boolean hasView(Path database) {
    if (!Files.exists(database)) {
      return false;
    }
    try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement query = sqlite.createStatement();
        ResultSet rows =
            query.executeQuery("SELECT 1 FROM view_progress WHERE view_name = 'bucket_usage'")) {
      return rows.next();
    } catch (SQLException noTablesYet) {
      return false;
    }
  }

  private static void pause(Child awaited, List<Child> needed, Instant end, String problem)
      throws IOException, InterruptedException {
    for (Child child : needed) {
      if (!child.isAlive()) {
        throw new IOException(
            child.id() + " ended with code " + child.onExit().join() + "; " + child.logTail());
      }
    }
    if (Instant.now().isAfter(end)) {
      throw new IOException(awaited.id() + " is not ready (" + problem + "); " + awaited.logTail());
    }
    Thread.sleep(POLL);
  }
}
