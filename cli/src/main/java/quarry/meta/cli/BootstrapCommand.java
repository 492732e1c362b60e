package quarry.meta.cli;

import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;
import quarry.meta.security.Authority;

/** {@code quarry-meta bootstrap}. journal/bootstrap.md has the reasons for its rules. */
@Command(
    description = {
      "Found a new cluster, once, from voters that all run on empty data folders.",
      "Never run it for a cluster that has lost its disks: restore a backup instead."
    })
final class BootstrapCommand extends ClientCommand {
  private static final Duration RETRY_GAP = Duration.ofMillis(100);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(5);

  /** Time to hand out the files of {@code init}, over a weekend. */
  private static final Duration NEW_FOR = Duration.ofDays(3);

  @Option(
      names = "--record",
      paramLabel = "DIR",
      description =
          "Where the founding is recorded. Default: the --credentials folder, or with none,"
              + " ~/.local/state/quarry-meta.")
  private @Nullable Path recordFolder;

  @Option(
      names = "--never-served",
      description =
          "Found it although its files are over three days old. Only if no writes were ever made.")
  private boolean neverServed;

  private long deadline;

  @Override
  Duration usualTimeout() {
    return Duration.ofSeconds(30);
  }

  @Override
  int run(QuarryClient client) throws IOException, InterruptedException {
    if (cluster.seedsWithHistory().historyId() != 0) {
      throw notNew("its seeds name a history");
    }
    ClusterAdmin admin = client.withTimeout(ASK_TIMEOUT).admin();
    renewDeadline();
    Map<String, NodeStatus> nodes = findNodes(admin);
    Set<String> voters = agreedVoters(nodes.values());
    String clusterId = nodes.values().iterator().next().getClusterId();
    Map<String, Long> tickets = new LinkedHashMap<>();
    try {
      for (String address : nodes.keySet()) {
        tickets.put(address, retried(() -> admin.bootstrap(address, 0)));
      }
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.PRECONDITION_FAILED) {
        throw e;
      }
      throw notNew(String.valueOf(e.getMessage()));
    }
    tickets.values().removeIf(ticket -> ticket == 0);
    record(clusterId, Set.copyOf(tickets.values()));

    output.noteDone(
        "The founding has begun. To finish it, run this command again",
        Output.object().put("clusterId", clusterId));
    renewDeadline();
    tickets.forEach((address, ticket) -> handBack(admin, address, ticket));
    List<NodeStatus> ready = new ArrayList<>();
    for (Map.Entry<String, NodeStatus> node : nodes.entrySet()) {
      if (voters.contains(node.getValue().getId())) {
        ready.add(awaitReady(admin, node.getKey(), tickets.getOrDefault(node.getKey(), 0L)));
      }
    }
    Seeds seeds = SeedPoll.seedsOf(ready.getFirst());
    output.print(
        () ->
            "Founded cluster %s with %s\nGive every program these seeds: %s"
                .formatted(clusterId, String.join(", ", voters), seeds),
        () ->
            Output.object()
                .put("clusterId", clusterId)
                .put("voters", voters.size())
                .put("seeds", seeds.toString()));
    return ExitCode.OK;
  }

  /** The seeds, and each voter that is not among them, by the address at which it answers here. */
  private Map<String, NodeStatus> findNodes(ClusterAdmin admin)
      throws IOException, InterruptedException {
    Map<String, NodeStatus> nodes = new LinkedHashMap<>();
    for (String seed : cluster.seeds()) {
      nodes.put(seed, retried(() -> admin.status(seed)));
    }
    for (VoterStatus voter : anyVoter(nodes.values()).getVotersList()) {
      if (nodes.values().stream().noneMatch(node -> node.getId().equals(voter.getId()))) {
        nodes.put(voter.getAddress(), retried(() -> admin.status(voter.getAddress())));
      }
    }
    return nodes;
  }

  private static NodeStatus anyVoter(Collection<NodeStatus> nodes) {
    return nodes.stream()
        .filter(BootstrapCommand::isVoter)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("--seeds must name a voter"));
  }

  private static boolean isVoter(NodeStatus node) {
    return !node.getRole().equals("listener");
  }

  /** Voters with different lists could found two clusters. */
  private static Set<String> agreedVoters(Collection<NodeStatus> nodes) {
    Set<String> running = new TreeSet<>();
    nodes.stream().filter(BootstrapCommand::isVoter).forEach(node -> running.add(node.getId()));
    for (NodeStatus node : nodes) {
      Set<String> listed =
          node.getVotersList().stream().map(VoterStatus::getId).collect(toCollection(TreeSet::new));
      if (isVoter(node) && !listed.equals(running)) {
        throw new IllegalArgumentException(
            "%s lists the voters %s, but %s answered. Give every node.json the same \"voters\""
                .formatted(node.getId(), listed, running));
      }
    }
    return running;
  }

  private void record(String clusterId, Set<Long> tickets) throws IOException {
    Path credentials = cluster.credentials();
    Path usual = Objects.requireNonNullElse(credentials, FoundingRecord.usersFolder());
    Path file = FoundingRecord.fileIn(Objects.requireNonNullElse(recordFolder, usual), clusterId);
    Path usersFile = FoundingRecord.fileIn(FoundingRecord.usersFolder(), clusterId);
    // Other commands keep their records in the usual places, whatever --record says.
    boolean resumes =
        credentials != null
            && holdsThisFounding(FoundingRecord.fileIn(credentials, clusterId), tickets);
    resumes |= holdsThisFounding(file, tickets);
    resumes |= FoundingRecord.userHasHome() && holdsThisFounding(usersFile, tickets);
    if (credentials != null && !resumes && !neverServed) {
      requireNewFiles(Authority.madeAt(credentials));
    }
    var founding = new FoundingRecord(FoundingRecord.VERSION, Instant.now().toString(), tickets);
    founding.write(file);
    founding.writeIfPossible(usersFile);
  }

  /** Returns false if there is no such file, and throws if it records another founding. */
  private static boolean holdsThisFounding(Path file, Set<Long> tickets) throws IOException {
    FoundingRecord earlier = FoundingRecord.read(file);
    if (earlier != null && Collections.disjoint(earlier.tickets(), tickets)) {
      throw notNew("it was founded at %s, as %s records".formatted(earlier.time(), file));
    }
    return earlier != null;
  }

  /** A copy of the credential on another machine has no record, however long the cluster served. */
  private static void requireNewFiles(Instant madeAt) {
    if (madeAt.plus(NEW_FOR).isBefore(Instant.now())) {
      throw QuarryException.of(
          Replies.error(
              ErrorCode.PRECONDITION_FAILED,
              "This may not be a new cluster: its files were made at "
                  + madeAt
                  + ". Nothing was done. If its voters have lost their data, bring back their"
                  + " disks, or restore a backup. If it has never taken a write, add"
                  + " --never-served"));
    }
  }

  private static QuarryException notNew(String evidence) {
    return QuarryException.of(
        Replies.error(
            ErrorCode.PRECONDITION_FAILED,
            "This is not a new cluster: "
                + evidence
                + ". Nothing was done. If its voters have lost their data, bring back their disks,"
                + " or restore a backup"));
  }

  /** The answer says nothing: a voter that accepts closes its connections at once. */
  private static void handBack(ClusterAdmin admin, String address, long ticket) {
    try {
      admin.bootstrap(address, ticket);
    } catch (QuarryException unanswered) {
      // Its status will tell.
    }
  }

  private NodeStatus awaitReady(ClusterAdmin admin, String address, long ticket)
      throws InterruptedException {
    return retried(
        () -> {
          NodeStatus status = admin.status(address);
          if (!status.getReady()) {
            handBack(admin, address, ticket);
            throw QuarryException.of(
                Replies.unavailable(status.getId() + " is not ready. " + status.getProblem()));
          }
          return status;
        });
  }

  private void renewDeadline() {
    deadline = System.nanoTime() + cluster.timeoutOr(usualTimeout()).toNanos();
  }

  private <T> T retried(Supplier<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.get();
      } catch (UnavailableException e) {
        if (System.nanoTime() - deadline > 0) {
          throw e;
        }
        Thread.sleep(RETRY_GAP);
      }
    }
  }
}
