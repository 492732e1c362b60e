package quarry.meta.cli;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.SeedVote;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

/** Asks every node that can be found how it is. Needs no leader, and tolerates dead nodes. */
final class Survey {
  /**
   * One node.
   *
   * @param status its own answer, or null if it gave none
   * @param problem why it gave none, or why it is not ready
   */
  record Node(
      String id, String address, boolean voter, @Nullable NodeStatus status, String problem) {
    boolean isReady() {
      return status != null && status.getReady();
    }
  }

  /** A thousand TLS handshakes at once would time out, and healthy nodes would look dead. */
  private static final int ASKED_AT_ONCE = 64;

  private final Semaphore window = new Semaphore(ASKED_AT_ONCE);
  private final ClusterAdmin admin;
  private final Map<String, CompletableFuture<NodeStatus>> asked = new LinkedHashMap<>();
  private final Map<String, NodeStatus> answers = new TreeMap<>();
  private final Map<String, String> failures = new LinkedHashMap<>();

  private @Nullable QuarryException denial;

  Survey(ClusterAdmin admin) {
    this.admin = admin;
  }

  /** Asks the seeds, then the voters that they name, then the listeners that any of those name. */
  ClusterReport take(List<String> seeds) {
    askAll(seeds, true);
    if (answers.isEmpty() && denial != null) {
      throw denial;
    } else if (answers.isEmpty()) {
      throw QuarryException.of(
          Replies.unavailable("No node answered. " + String.join("; ", failures.values())));
    }
    requireOneServedHistory();
    // Twice, since the leader may know of voters that a lagging seed does not.
    for (int round = 0; round < 2; round++) {
      askAll(authority().getVotersList().stream().map(VoterStatus::getAddress).toList(), true);
    }
    Map<String, String> listeners = listenerAddresses();
    Map<String, String> missing = missingListeners(listeners);
    askAll(listeners.values(), false);
    // Those that are alive can say what is wrong, but each dead one may cost a timeout.
    askAll(missing.values().stream().limit(ASKED_AT_ONCE).toList(), false);
    listeners.putAll(missing);

    List<Node> nodes = new ArrayList<>();
    authority().getVotersList().forEach(v -> nodes.add(node(v.getId(), v.getAddress(), true)));
    listeners.forEach((id, address) -> nodes.add(node(id, address, false)));
    return new ClusterReport(authority(), nodes);
  }

  /** Two restores have the same ids, so a report would show a mixture as one sound cluster. */
  private void requireOneServedHistory() {
    Map<String, List<NodeStatus>> bySeed = new LinkedHashMap<>();
    asked.forEach(
        (seed, result) -> {
          if (!result.isCompletedExceptionally()) {
            bySeed.put(seed, List.of(result.join()));
          }
        });
    SeedVote vote = new SeedVote(asked.size());
    var _ = vote.count(bySeed);
    if (vote.isSplit()) {
      throw new IllegalArgumentException(vote.problem());
    }
  }

  private void askAll(Collection<String> addresses, boolean tree) {
    addresses.stream()
        .filter(address -> !address.isEmpty())
        .forEach(address -> asked.computeIfAbsent(address, _ -> ask(address, tree)));
    asked.forEach(
        (address, result) -> {
          try {
            answers.putIfAbsent(result.join().getId(), result.join());
          } catch (CompletionException e) {
            if (e.getCause() instanceof QuarryException refusal
                && refusal.code() == ErrorCode.ACCESS_DENIED) {
              denial = refusal;
            }
            failures.put(
                address, String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()));
          }
        });
  }

  private CompletableFuture<NodeStatus> ask(String address, boolean tree) {
    window.acquireUninterruptibly();
    return admin.statusAsync(address, tree).whenComplete((_, _) -> window.release());
  }

  private NodeStatus authority() {
    return authorityOf(answers.values());
  }

  /**
   * The answer to believe on membership: the newest leader's, or else the most advanced. Terms say
   * nothing across histories, and a listener may be left over from a lost one.
   */
  static NodeStatus authorityOf(Collection<NodeStatus> answers) {
    List<String> histories =
        answers.stream()
            .filter(status -> !status.getRole().equals("listener"))
            .map(NodeStatus::getHistoryId)
            .filter(id -> !id.isEmpty())
            .toList();
    return answers.stream()
        .max(
            Comparator.comparing((NodeStatus status) -> status.getVotersCount() > 0)
                .thenComparing(status -> !status.getRole().equals("listener"))
                .thenComparingInt(status -> Collections.frequency(histories, status.getHistoryId()))
                .thenComparingLong(NodeStatus::getTerm)
                .thenComparing(status -> status.getRole().equals("leader"))
                .thenComparingLong(NodeStatus::getCommitIndex))
        .orElseThrow();
  }

  private Map<String, String> listenerAddresses() {
    Map<String, String> addresses = new TreeMap<>();
    for (NodeStatus status : answers.values()) {
      status.getListenersList().forEach(each -> addresses.put(each.getId(), each.getAddress()));
      if (status.getRole().equals("listener")) {
        addresses.put(status.getId(), status.getAddress());
      }
    }
    return addresses;
  }

  private Map<String, String> missingListeners(Map<String, String> present) {
    Map<String, String> missing = new TreeMap<>();
    for (NodeStatus status : answers.values()) {
      status
          .getMissingListenersList()
          .forEach(each -> missing.put(each.getId(), each.getAddress()));
    }
    missing.keySet().removeAll(present.keySet());
    missing.values().removeAll(Set.copyOf(present.values()));
    return missing;
  }

  private Node node(String id, String address, boolean voter) {
    NodeStatus status = answers.get(id);
    String problem =
        status != null
            ? status.getProblem()
            : failures.getOrDefault(
                address,
                asked.containsKey(address) ? "another node answers at " + address : "not asked");
    return new Node(id, address, voter, status, problem);
  }
}
