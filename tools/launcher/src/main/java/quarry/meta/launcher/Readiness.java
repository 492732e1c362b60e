package quarry.meta.launcher;

import java.io.File;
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
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.NodeStatus;

/** Asks a local cluster's processes how they are, and waits for them. Thread-safe. */
final class Readiness implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(50);

  private static final String VIEW_IS_BUILT =
      "SELECT 1 FROM view_progress WHERE view_name = 'bucket_usage'";
  private static final String SCANNED_OBJECTS =
      "SELECT sum(scanned_objects) FROM ledgerview_generations WHERE view_name = 'bucket_usage'";

  private final QuarryClient client;
  private final Consumer<String> show;

  Readiness(QuarryClient.Builder cluster, Consumer<String> show) {
    this.show = show;
    client = cluster.timeout(STATUS_TIMEOUT).build();
  }

  @Nullable NodeStatus status(String address) {
    try {
      return client.admin().status(address);
    } catch (QuarryException silent) {
      return null;
    }
  }

  NodeStatus awaitLeader(List<String> voters) throws IOException, InterruptedException {
    Instant end = Instant.now().plus(Patience.LIMIT);
    while (Instant.now().isBefore(end)) {
      for (String address : voters) {
        NodeStatus status = status(address);
        if (status != null && status.getRole().equals("leader") && status.getReady()) {
          return status;
        }
      }
      Thread.sleep(POLL);
    }
    throw new IOException(
        "no voter became the leader within " + Patience.LIMIT.toMinutes() + " minutes");
  }

  /** Whether a voter is missing from the membership of a leader that serves. */
  boolean wasRemoved(String id, List<String> voters) {
    return voters.stream()
        .map(this::status)
        .filter(Objects::nonNull)
        .anyMatch(
            status ->
                status.getRole().equals("leader")
                    && status.getReady()
                    && status.getVotersList().stream()
                        .noneMatch(voter -> voter.getId().equals(id)));
  }

  /** A node can depend on any other to get ready, so the end of any is a failure. */
  void awaitNode(
      ChildProcess node,
      String address,
      Path data,
      List<ChildProcess> all,
      BooleanSupplier isExcused)
      throws IOException, InterruptedException {
    Patience patience = new Patience(node.id(), InstantSource.system(), show);
    for (NodeStatus status; (status = status(address)) == null || !status.getReady(); ) {
      if (status != null && isExcused.getAsBoolean()) {
        show.accept(node.id() + " was removed from the voters, and does not serve.");
        return;
      } else if (status != null && isConverting(status)) {
        long bytes = sizeOf(data.resolve("state").toFile());
        patience.onStep("is preparing its store, now of %,d MiB".formatted(bytes >> 20));
      } else if (status != null) {
        patience.onStatus(status, 0);
      }
      pause(node, all, patience, status == null ? "it does not answer" : status.getProblem());
    }
  }

  void awaitMirror(ChildProcess mirror, Path database) throws IOException, InterruptedException {
    Patience patience = new Patience(mirror.id(), InstantSource.system(), show);
    while (query(database, VIEW_IS_BUILT) == 0) {
      patience.onStep("has scanned %,d objects".formatted(query(database, SCANNED_OBJECTS)));
      pause(mirror, List.of(mirror), patience, "it has not built its first view");
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** The status has no figure for the time between a copy's last byte and its use. */
  private static boolean isConverting(NodeStatus status) {
    return status.hasCatchUp()
        && status.getCatchUp().getCopiedBytes() == status.getCatchUp().getTotalBytes();
  }

  /** Files come and go meanwhile, which the newer API would throw at. */
  private static long sizeOf(File path) {
    File[] children = path.listFiles();
    return children == null
        ? path.length()
        : Stream.of(children).mapToLong(Readiness::sizeOf).sum();
  }

  /** Returns the one number that a query gives, or 0 until the tables exist. */
  private static long query(Path database, String sql) {
    if (Files.notExists(database)) {
      return 0;
    }
    try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement query = sqlite.createStatement();
        ResultSet rows = query.executeQuery(sql)) {
      return rows.next() ? rows.getLong(1) : 0;
    } catch (SQLException noTablesYet) {
      return 0;
    }
  }

  private static void pause(
      ChildProcess awaited, List<ChildProcess> needed, Patience patience, String problem)
      throws IOException, InterruptedException {
    for (ChildProcess child : needed) {
      if (!child.isAlive()) {
        throw new IOException(
            child.id() + " ended with code " + child.onExit().join() + "; " + child.logTail());
      }
    }
    if (patience.hasRunOut()) {
      throw new IOException(awaited.id() + " is not ready (" + problem + "); " + awaited.logTail());
    }
    Thread.sleep(POLL);
  }
}
