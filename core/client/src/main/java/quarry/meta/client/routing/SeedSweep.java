package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import quarry.meta.protocol.Rotation;

/**
 * Makes each address of a seed's name a seed. The one node that a connection to the name reaches
 * may be paused, or know no voter. A name may stand for a thousand listeners, so the others are
 * asked only while no voter answers, and in steps that each reach about one machine.
 */
final class SeedSweep {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);

  /** Nodes that are slow to greet may be busy with handshakes, and each dial adds one. */
  private static final long GREETING_STEP_NANOS = MILLISECONDS.toNanos(500);

  /** Longer than the gaps at which a search asks the voters. */
  private static final long VOTER_SILENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** A step that reaches no machine costs no node anything, and the next is so much wider. */
  private static final int WIDENING = 4;

  private static final int MAX_STEP_ADDRESSES = 128;

  private final List<String> seeds;
  private final Remotes remotes;
  private final Rotation rotation;
  private List<String> addresses = List.of();
  private List<String> lastStep = List.of();
  private boolean voterHasAnswered;
  private long dueAt;

  SeedSweep(List<String> seeds, Remotes remotes, RandomGenerator random) {
    this.seeds = seeds;
    this.remotes = remotes;
    this.rotation = new Rotation(random);
  }

  void onSearchBegun(long now) {
    voterHasAnswered = false;
    lastStep = List.of();
    dueAt = now + STEP_NANOS;
  }

  void onVoterAnswered() {
    voterHasAnswered = true;
  }

  boolean includes(String address) {
    return addresses.contains(address);
  }

  /** Returns the further addresses that a search should ask now. */
  List<String> next(boolean awaitsGreeting, long now) {
    if (voterHasAnswered) {
      voterHasAnswered = false;
      dueAt = now + VOTER_SILENCE_NANOS;
    }
    if (now - dueAt < 0) {
      return List.of();
    }
    dueAt = now + (awaitsGreeting ? GREETING_STEP_NANOS : STEP_NANOS);
    addresses =
        seeds.stream().flatMap(seed -> remotes.network.addressesBehind(seed).stream()).toList();
    long reached = lastStep.stream().filter(remotes::isReached).count();
    long width = reached == 0 ? (long) WIDENING * lastStep.size() : lastStep.size() / reached;
    lastStep =
        Stream.generate(() -> rotation.next(addresses))
            .limit(Math.min(Math.max(1, width), Math.min(MAX_STEP_ADDRESSES, addresses.size())))
            .toList();
    return lastStep;
  }
}
