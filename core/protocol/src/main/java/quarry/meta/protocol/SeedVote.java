package quarry.meta.protocol;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quarry.meta.protocol.wire.NodeStatus;

/**
 * Decides which history bare seeds stand for, when a program is about to keep to one for good.
 *
 * <p>The invariant: it is a history that a majority of the seeds hold and that one of them serves,
 * and no seed was ever seen to serve another. So a minority of the seeds can neither choose the
 * history nor, by being down or left over from an earlier one, hold the choice up.
 */
public final class SeedVote {
  private final int seeds;

  /** A seed that served each history. Two are kept for good: either may be down for a while. */
  private final Map<String, String> servedAt = new LinkedHashMap<>();

  public SeedVote(int seeds) {
    this.seeds = seeds;
  }

  /**
   * Takes the answers of one round, by seed, from each of its {@link Seeds#comparedAddresses}.
   * Returns that of a serving node once it is decided.
   */
  public Optional<NodeStatus> count(Map<String, List<NodeStatus>> answers) {
    answers.forEach(
        (seed, statuses) ->
            statuses.stream()
                .filter(SeedVote::serves)
                .forEach(status -> servedAt.putIfAbsent(status.getHistoryId(), seed)));
    return answers.values().stream()
        .flatMap(List::stream)
        .filter(status -> serves(status) && !isSplit())
        .filter(status -> 2 * holders(status.getHistoryId(), answers) > seeds)
        .findFirst();
  }

  /** Whether no later round can decide it. */
  public boolean isSplit() {
    return servedAt.size() > 1;
  }

  /** Why the last round has not decided it. */
  public String problem() {
    if (isSplit()) {
      return servedAt.entrySet().stream()
          .map(each -> each.getValue() + " serves " + each.getKey())
          .collect(
              joining(
                  " and ",
                  "The seeds belong to two histories: ",
                  ". Correct the seeds, or add history=ID to them"));
    }
    return servedAt.isEmpty()
        ? "no seed is serving"
        : "most of the seeds must answer for one history, unless you add history=ID to them";
  }

  public static boolean serves(NodeStatus status) {
    return !status.getHistoryId().isEmpty()
        && (status.getReady() || status.getRole().equals("leader"));
  }

  private static long holders(String history, Map<String, List<NodeStatus>> answers) {
    return answers.values().stream().filter(statuses -> holds(history, statuses)).count();
  }

  /** A name holds what most of its nodes do, but for the empty ones. */
  private static boolean holds(String history, List<NodeStatus> statuses) {
    List<String> held =
        statuses.stream().map(NodeStatus::getHistoryId).filter(id -> !id.isEmpty()).toList();
    return 2 * Collections.frequency(held, history) > held.size();
  }
}
