package quarry.meta.client.routing;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import quarry.meta.protocol.wire.Directory;

/**
 * Keeps a {@link Topology} for each history that answers, and chooses the one to which calls go.
 * There is more than one only while nodes from before a restore are still running.
 */
final class Topologies {
  private final List<String> seeds;
  private final Predicate<String> isBehindSeed;
  private final LongSupplier boundHistory;
  private final BiConsumer<String, List<String>> hint;
  private final Map<Long, Topology> byHistory = new LinkedHashMap<>();

  /** The history that each address last answered from, unless it has failed since. */
  private final Map<String, Long> historyAt = new HashMap<>();

  /** The seeds that have answered or failed. */
  private final Set<String> triedSeeds = new HashSet<>();

  private Topology chosen;
  private long chosenHistory;
  private long soughtHistory;

  /**
   * @param boundHistory the history that the client's calls name, or 0 while any will do
   */
  Topologies(
      List<String> seeds,
      Predicate<String> isBehindSeed,
      LongSupplier boundHistory,
      BiConsumer<String, List<String>> hint) {
    this.seeds = seeds;
    this.isBehindSeed = isBehindSeed;
    this.boundHistory = boundHistory;
    this.hint = hint;
    this.chosen = new Topology(hint);
  }

  Topology chosen() {
    return chosen;
  }

  /** Chooses the history that calls have begun to name, even if none of its nodes has answered. */
  void seekBoundHistory() {
    long bound = boundHistory.getAsLong();
    if (bound != soughtHistory && bound != 0) {
      Topology unnamed = chosenHistory == 0 ? chosen : new Topology(hint);
      chosen = byHistory.computeIfAbsent(bound, unmet -> unnamed);
      chosenHistory = bound;
    }
    soughtHistory = bound;
  }

  /** The newest promotion that is known to be committed in a history. 0 means the chosen one. */
  int votersAddedIn(long history) {
    return history == 0 || history == chosenHistory ? chosen.votersAdded() : 0;
  }

  /** The leaders that have been named, in any history. */
  List<String> leaders() {
    return byHistory.values().stream().map(Topology::leader).filter(Objects::nonNull).toList();
  }

  /** The nodes that have themselves said that they lead, by history. */
  Map<Long, String> liveLeaders() {
    Map<Long, String> leaders = new LinkedHashMap<>();
    byHistory.forEach(
        (history, described) -> {
          if (described.hasLiveLeader()) {
            leaders.put(history, Objects.requireNonNull(described.leader()));
          }
        });
    return leaders;
  }

  void onDirectory(String address, Directory directory) {
    long history = directory.getHistoryId();
    onSilent(address); // What it said before no longer holds.
    if (history == 0) { // The node is empty, or its cluster has not had a leader yet.
      chosen.learn(address, directory);
      return;
    }
    if (chosenHistory == 0) {
      chosenHistory = history;
      byHistory.put(history, chosen);
    }
    historyAt.put(address, history);
    Topology described = byHistory.computeIfAbsent(history, unseen -> new Topology(hint));
    described.learn(address, directory);
    if (history != chosenHistory && replacesChosen(history, described)) {
      chosen = described;
      chosenHistory = history;
    }
    forgetUnused();
  }

  void onSilent(String address) {
    historyAt.remove(address);
    if (seeds.contains(address)) {
      triedSeeds.add(address);
    }
    chosen.onSilent(address);
    byHistory.values().forEach(each -> each.onSilent(address));
  }

  /**
   * A client that is moved out of its own history gets {@code WRONG_CLUSTER}, on which a consumer
   * discards its copy. So an outage alone moves only a client that has no history yet.
   */
  private boolean replacesChosen(long history, Topology other) {
    if (countIn(history, chosen.voters()) > chosen.voters().size() / 2) {
      return true; // The chosen history can never have a leader again.
    }
    long bound = boundHistory.getAsLong();
    boolean mayLeave = bound != chosenHistory || hasTakenSeeds(history);
    return other.hasLiveLeader() && (history == bound || (mayLeave && !chosen.hasLiveLeader()));
  }

  /** A history that was never met is given up even while a minority of the seeds is down. */
  private boolean hasTakenSeeds(long history) {
    long taken = countIn(history, seeds);
    boolean wasNeverMet = chosen.voters().isEmpty() && triedSeeds.size() == seeds.size();
    return taken == seeds.size() || (wasNeverMet && 2 * taken > seeds.size());
  }

  /** Whether most of those addresses that last answered with a history named this one. */
  boolean areMostIn(long history, List<String> addresses) {
    return 2 * countIn(history, addresses) > addresses.size() - countIn(0, addresses);
  }

  private long countIn(long history, Collection<String> addresses) {
    return addresses.stream().filter(each -> historyAt.getOrDefault(each, 0L) == history).count();
  }

  private void forgetUnused() {
    List<String> leaders = leaders();
    historyAt
        .keySet()
        .removeIf(
            each ->
                !seeds.contains(each)
                    && !isBehindSeed.test(each)
                    && !leaders.contains(each)
                    && chosen.nodeAt(each) == null);
    byHistory.keySet().removeIf(each -> each != chosenHistory && !historyAt.containsValue(each));
  }
}
