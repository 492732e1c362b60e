package quarry.meta.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.SeedVote;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

/** Asks every seed for its history, in rounds, until a {@link SeedVote} is decided. */
final class SeedPoll implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SeedPoll.class);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration ROUND_GAP = Duration.ofMillis(200);
  private static final Duration REPORT_GAP = Duration.ofMinutes(1);

  /** One for each address, since a client keeps to the first cluster that it meets. */
  private final Map<String, QuarryClient> clients = new LinkedHashMap<>();

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ClientOptions cluster;
  private final List<String> seeds;
  private final SeedVote vote;
  private String silence = "";

  private SeedPoll(ClientOptions cluster) throws IOException {
    this.cluster = cluster;
    this.seeds = cluster.votingSeeds();
    this.vote = new SeedVote(seeds.size());
  }

  /** The voters and history of the cluster at the seeds. Throws if that is still open in time. */
  static Seeds decide(ClientOptions cluster, Duration timeout)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    try (SeedPoll poll = new SeedPoll(cluster)) {
      while (true) {
        Optional<Seeds> found = poll.round();
        if (found.isPresent()) {
          return found.get();
        } else if (poll.vote.isSplit()) {
          throw new IllegalArgumentException(poll.problem());
        } else if (System.nanoTime() - deadline > 0) {
          throw QuarryException.of(Replies.unavailable(poll.problem()));
        }
        Thread.sleep(ROUND_GAP);
      }
    }
  }

  /**
   * The history for a new mirror or archiver, or 0 once the caller no longer needs it. This waits
   * even if the seeds conflict, since a supervisor would restart the program until one side was
   * down.
   */
  static long await(ClientOptions cluster, BooleanSupplier isOver)
      throws IOException, InterruptedException {
    try (SeedPoll poll = new SeedPoll(cluster)) {
      String reported = "";
      long reportedAt = 0;
      while (!isOver.getAsBoolean()) {
        Optional<Seeds> found = poll.round();
        if (found.isPresent()) {
          LOG.info("The seeds name no history. Keeping to theirs: {}", found.get());
          return found.get().historyId();
        }
        String problem = poll.problem();
        if (!problem.equals(reported) || System.nanoTime() - reportedAt > REPORT_GAP.toNanos()) {
          reported = problem;
          reportedAt = System.nanoTime();
          if (poll.vote.isSplit()) {
            LOG.error("{}. This process follows nothing until you restart it", problem);
          } else {
            LOG.warn("Waiting for the cluster: {}", problem);
          }
        }
        Thread.sleep(ROUND_GAP);
      }
      return 0;
    }
  }

  /** What other programs should be given, by a node that serves. */
  static Seeds seedsOf(NodeStatus node) {
    return new Seeds(
        node.getVotersList().stream().map(VoterStatus::getAddress).toList(),
        Seeds.parseHistory(node.getHistoryId()));
  }

  private QuarryClient clientOf(String address) throws IOException {
    QuarryClient client = clients.get(address);
    if (client == null) {
      client = cluster.builder(new Seeds(List.of(address), 0)).timeout(ASK_TIMEOUT).build();
      clients.put(address, client);
    }
    return client;
  }

  private Optional<Seeds> round() throws IOException, InterruptedException {
    List<Map.Entry<String, Future<NodeStatus>>> asked = new ArrayList<>();
    for (String seed : seeds) {
      for (String address : Seeds.comparedAddresses(seed)) {
        QuarryClient client = clientOf(address);
        Callable<NodeStatus> ask = () -> client.withoutRetries().admin().status(address);
        asked.add(Map.entry(seed, threads.submit(ask)));
      }
    }
    Map<String, List<NodeStatus>> answers = new LinkedHashMap<>();
    silence = "";
    for (Map.Entry<String, Future<NodeStatus>> each : asked) {
      try {
        NodeStatus status = each.getValue().get();
        answers.computeIfAbsent(each.getKey(), _ -> new ArrayList<>()).add(status);
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof UnavailableException silent)) {
          throw e.getCause() instanceof RuntimeException refusal
              ? refusal
              : new IllegalStateException(e);
        }
        silence = "; " + silent.getMessage();
      }
    }
    long named = cluster.seedsWithHistory().historyId();
    Optional<Seeds> ofNamed =
        answers.values().stream()
            .flatMap(List::stream)
            .filter(SeedVote::serves)
            .map(SeedPoll::seedsOf)
            .filter(found -> found.historyId() == named)
            .findFirst();
    return ofNamed.isPresent() ? ofNamed : vote.count(answers).map(SeedPoll::seedsOf);
  }

  private String problem() {
    return vote.problem() + (vote.isSplit() ? "" : silence);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    clients.values().forEach(QuarryClient::close);
  }
}
