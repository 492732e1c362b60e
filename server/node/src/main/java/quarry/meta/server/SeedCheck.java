package quarry.meta.server;

import io.netty.util.NetUtil;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.QuarryClient;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.replica.ListenerReplica;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.SeedVote;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.server.access.Access;

/**
 * Has an empty listener with bare seeds ask all of them before it takes up the first history that
 * it meets. It takes that one if no seed has named another, and otherwise only what a {@link
 * SeedVote} decides.
 */
final class SeedCheck implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SeedCheck.class);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(5);

  /** A silent seed is awaited this long once another has named its history. */
  private static final Executor AFTER_PATIENCE =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  private static final long ROUND_GAP_MS = 500;

  private final String clusterId;
  private final List<String> seeds;
  private final Access access;
  private final Executor core;
  private final ListenerReplica listener;
  private final ExecutorService thread =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("seed-check").daemon().factory());

  SeedCheck(
      String clusterId,
      ReplicaSettings settings,
      Access access,
      Executor core,
      ListenerReplica listener) {
    this.clusterId = clusterId;
    this.seeds =
        settings.seeds().stream()
            .map(Peer::address)
            .filter(seed -> !seed.equals(settings.self().address()))
            .toList();
    this.access = access;
    this.core = core;
    this.listener = listener;
  }

  /** Called before the listener starts. One address has no other to disagree with. */
  void install() {
    if (seeds.size() > 1 || seeds.stream().anyMatch(SeedCheck::isName)) {
      listener.checkFirstHistory(met -> thread.execute(() -> check(met)));
    }
  }

  private static boolean isName(String seed) {
    return NetUtil.createByteArrayFromIpAddressString(Addresses.parse(seed).getHostString())
        == null;
  }

  private void check(long met) {
    try (QuarryClient client =
        access
            .identify(QuarryClient.builder(seeds).clusterId(clusterId))
            .ioThreads(1)
            .timeout(ASK_TIMEOUT)
            .build()) {
      Map<String, List<NodeStatus>> answers = ask(client);
      String id = Seeds.formatHistory(met);
      if (answers.values().stream()
          .flatMap(List::stream)
          .allMatch(status -> status.getHistoryId().equals(id))) {
        core.execute(() -> listener.keepTo(met));
      } else {
        vote(client, answers);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void vote(QuarryClient client, Map<String, List<NodeStatus>> first)
      throws InterruptedException {
    SeedVote vote = new SeedVote(seeds.size());
    String reported = "";
    for (Map<String, List<NodeStatus>> answers = first; ; answers = ask(client)) {
      NodeStatus chosen = vote.count(answers).orElse(null);
      if (chosen != null) {
        core.execute(() -> listener.keepTo(Seeds.parseHistory(chosen.getHistoryId())));
        return;
      }
      String problem =
          vote.isSplit()
              ? vote.problem() + ". It copies nothing until you restart it."
              : "It has met two histories, and copies neither yet: " + vote.problem() + ".";
      if (!problem.equals(reported)) {
        reported = problem;
        LOG.error("{}", problem);
        core.execute(() -> listener.doubtHistory(problem));
      }
      if (vote.isSplit()) {
        return;
      }
      Thread.sleep(ROUND_GAP_MS);
    }
  }

  /** The answers that name a history, by seed. */
  private Map<String, List<NodeStatus>> ask(QuarryClient client) throws InterruptedException {
    Map<String, List<NodeStatus>> answers = new ConcurrentHashMap<>();
    CountDownLatch over = new CountDownLatch(1);
    List<CompletableFuture<?>> asked = new ArrayList<>();
    // Before the first question, so that a slow resolver uses up none of the patience.
    List<List<String>> addresses = seeds.stream().map(Seeds::comparedAddresses).toList();
    for (int i = 0; i < seeds.size(); i++) {
      String seed = seeds.get(i);
      for (String address : addresses.get(i)) {
        asked.add(
            client
                .admin()
                .statusAsync(address, false)
                .thenAccept(
                    status -> {
                      if (!status.getHistoryId().isEmpty()) {
                        answers.merge(seed, List.of(status), SeedCheck::join);
                        AFTER_PATIENCE.execute(over::countDown);
                      }
                    }));
      }
    }
    var _ =
        CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> over.countDown());
    over.await();
    return Map.copyOf(answers);
  }

  private static List<NodeStatus> join(List<NodeStatus> some, List<NodeStatus> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
