package quarry.meta.faults.workload;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.meta.client.QuarryException;

/** Runs writes side by side, for actors that judge only what those leave behind. */
final class Races {
  private Races() {}

  static void run(
      int racers, int callsEach, SplittableRandom seeds, Consumer<RandomGenerator> write) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Stream.generate(seeds::split)
          .limit(racers)
          .map(
              random ->
                  CompletableFuture.runAsync(
                      () ->
                          IntStream.range(0, callsEach)
                              .forEach(_ -> attempt(() -> write.accept(random))),
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  static void attempt(Runnable calls) {
    try {
      calls.run();
    } catch (QuarryException _) {
      // Faults, quotas and conditions refuse most calls here. The audit judges what is left.
    }
  }
}
