package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Rotation;

/**
 * Makes each address of a seed's name a seed. The one node that a connection to the name reaches
 * may be paused, or know no voter. A name may stand for a thousand listeners, so the others are
 * asked one at a time, and only while no voter answers.
 */
final class SeedSweep {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);

  /** Nodes that are slow to greet may be busy with handshakes, and each dial adds one. */
  private static final long GREETING_STEP_NANOS = MILLISECONDS.toNanos(500);

  /** Longer than the gaps at which a search asks the voters. */
  private static final long VOTER_SILENCE_NANOS = MILLISECONDS.toNanos(1000);

  private final List<String> seeds;
  private final Function<String, List<String>> addressesBehind;
  private final Rotation rotation;
  private List<String> addresses = List.of();
  private boolean voterHasAnswered;
  private long dueAt;

  SeedSweep(
      List<String> seeds, Function<String, List<String>> addressesBehind, RandomGenerator random) {
    this.seeds = seeds;
    this.addressesBehind = addressesBehind;
    this.rotation = new Rotation(random);
  }

  void onSearchBegun(long now) {
    voterHasAnswered = false;
    dueAt = now + STEP_NANOS;
  }

  void onVoterAnswered() {
    voterHasAnswered = true;
  }

  boolean includes(String address) {
    return addresses.contains(address);
  }

  /** Returns one more address for a search to ask, if one is due. */
  @Nullable String next(boolean awaitsGreeting, long now) {
    if (voterHasAnswered) {
      voterHasAnswered = false;
      dueAt = now + VOTER_SILENCE_NANOS;
    }
    if (now - dueAt < 0) {
      return null;
    }
    dueAt = now + (awaitsGreeting ? GREETING_STEP_NANOS : STEP_NANOS);
    addresses = seeds.stream().flatMap(seed -> addressesBehind.apply(seed).stream()).toList();
    return addresses.isEmpty() ? null : rotation.next(addresses);
  }
}
