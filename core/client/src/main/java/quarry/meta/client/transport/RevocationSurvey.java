package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Asks every seed for its revocations, for as long as the client lives. A revoked node never says
 * that it is, and names no other node, so a client that it serves would otherwise hear nobody else.
 * Used on one event loop.
 */
final class RevocationSurvey {
  /** The longest pause before a seed that has not answered is due again. */
  static final long SILENT_NANOS = SECONDS.toNanos(4);

  /** The same for one that has. Its news is likely to come by discovery too. */
  static final long HEARD_NANOS = SECONDS.toNanos(30);

  private final List<String> seeds;
  private final Function<String, List<String>> addressesBehind;
  private final Function<String, CompletableFuture<Boolean>> ask;
  private final RandomGenerator random;

  /** By seed, and then by address. */
  private final Map<String, Map<String, Long>> dueAt = new HashMap<>();

  private final Set<String> beingAsked = new HashSet<>();
  private int turn;

  /**
   * Asks nobody yet.
   *
   * @param ask learns an address's revocations, and says on the loop whether it answered
   */
  RevocationSurvey(
      List<String> seeds,
      Function<String, List<String>> addressesBehind,
      Function<String, CompletableFuture<Boolean>> ask,
      RandomGenerator random) {
    this.seeds = seeds;
    this.addressesBehind = addressesBehind;
    this.ask = ask;
    this.random = random;
    this.turn = random.nextInt(seeds.size());
  }

  /** Asks one address at most, so that a name with many costs no more than a single node. */
  void poll(long now) {
    turn = (turn + 1) % seeds.size();
    String seed = seeds.get(turn);
    List<String> behind = addressesBehind.apply(seed);
    List<String> addresses = behind.isEmpty() ? List.of(seed) : behind;
    Map<String, Long> due = dueAt.computeIfAbsent(seed, first -> new HashMap<>());
    due.keySet().retainAll(new HashSet<>(addresses));
    addresses.forEach(address -> due.putIfAbsent(address, now));
    due.entrySet().stream()
        .filter(each -> now - each.getValue() >= 0 && !beingAsked.contains(each.getKey()))
        .min(Comparator.comparingLong(each -> each.getValue() - now))
        .map(Map.Entry::getKey)
        .ifPresent(address -> askNow(address, due, now));
  }

  private void askNow(String address, Map<String, Long> due, long now) {
    beingAsked.add(address);
    var unused =
        ask.apply(address)
            .thenAccept(
                heard -> {
                  beingAsked.remove(address);
                  due.put(address, now + upTo(heard ? HEARD_NANOS : SILENT_NANOS));
                });
  }

  /** Clients that start together do not ask together. */
  private long upTo(long nanos) {
    return random.nextLong(nanos / 2, nanos);
  }
}
