package quarry.meta.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** Runs a range of seeds on every core, and adds up what they reached. */
public final class Sweep {
  /** A broken build fails most seeds, and the first few say enough. Long sweeps allow more. */
  private static final int MAX_FAILURES = 20;

  private final long maxFailures;
  private final Map<Long, AssertionError> failures = new ConcurrentSkipListMap<>();
  private final Map<Probe, Long> seedsByProbe = new ConcurrentHashMap<>();
  private final LongAdder passed = new LongAdder();
  private final LongAdder events = new LongAdder();
  private final LongAdder simulatedNanos = new LongAdder();

  /** Runs the seeds from {@code first} on. */
  Sweep(long first, long count, boolean changingVoters) {
    maxFailures = Math.max(MAX_FAILURES, count / 1000);
    LongStream.range(first, first + count).parallel().forEach(seed -> run(seed, changingVoters));
  }

  /**
   * Takes the first seed and how many to run. With one seed alone, tells its story. With {@code
   * --voters}, the runs favour changes of voters.
   */
  public static void main(String[] args) {
    List<String> numbers = new ArrayList<>(List.of(args));
    boolean changingVoters = numbers.remove("--voters");
    long first = Long.parseLong(numbers.getFirst());
    if (numbers.size() == 1) {
      Simulation.run(first, changingVoters, System.out::println);
      return;
    }
    Sweep sweep = new Sweep(first, Long.parseLong(numbers.get(1)), changingVoters);
    System.out.print(sweep.report());
    System.exit(sweep.failures().isEmpty() ? 0 : 1);
  }

  /** In order of seed. */
  List<AssertionError> failures() {
    return List.copyOf(failures.values());
  }

  List<Probe> unreached() {
    return Stream.of(Probe.values()).filter(probe -> !seedsByProbe.containsKey(probe)).toList();
  }

  String report() {
    StringBuilder text = new StringBuilder();
    for (Probe probe : Probe.values()) {
      text.append("%9d seeds  %s%n".formatted(seedsByProbe.getOrDefault(probe, 0L), probe));
    }
    failures.values().forEach(failure -> text.append(failure.getMessage()).append('\n'));
    return text
        + "%d seeds passed, %d failed; %d events, %d simulated seconds%n"
            .formatted(
                passed.sum(), failures.size(), events.sum(), simulatedNanos.sum() / World.SECONDS);
  }

  private void run(long seed, boolean changingVoters) {
    if (failures.size() >= maxFailures) {
      return;
    }
    try {
      World world = Simulation.run(seed, changingVoters, null);
      world.probes().forEach(probe -> seedsByProbe.merge(probe, 1L, Long::sum));
      passed.increment();
      events.add(world.eventCount());
      simulatedNanos.add(world.now());
    } catch (AssertionError failure) {
      failures.put(seed, failure);
    }
  }
}
