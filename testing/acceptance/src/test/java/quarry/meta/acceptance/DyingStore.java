package quarry.meta.acceptance;

import example.store.AccessKeys;
import example.store.ObjectStore.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import quarry.meta.client.QuarryClient;

/**
 * The example store as a process that halts when enough writes have reached a step. Its arguments
 * are a seed, credentials, the folder, a port, the step, that count, and whether to sweep all
 * along.
 */
final class DyingStore {
  static final int HALTED = 9;

  private DyingStore() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    QuarryClient client =
        QuarryClient.builder(List.of(args[0]))
            .credentials(Path.of(args[1]))
            .timeout(MixedCluster.PATIENCE)
            .build();
    AccessKeys keys = AccessKeys.of(ProxySite.ACCESS_KEY, ProxySite.SECRET);
    ExampleStore store =
        new ExampleStore(client, Path.of(args[2]), keys, Integer.parseInt(args[3]));
    AtomicInteger left = new AtomicInteger(Integer.parseInt(args[5]));
    CompletableFuture<Boolean> firstWrite = new CompletableFuture<>();
    CompletableFuture<Boolean> mayWrite = new CompletableFuture<>();
    store.onStep =
        step -> {
          firstWrite.complete(true);
          mayWrite.join();
          if (step == Step.valueOf(args[4]) && left.decrementAndGet() == 0) {
            Runtime.getRuntime().halt(HALTED);
          }
        };
    // Until the first write, every staged upload is a dead process's, and need not age.
    store.startCollector(Duration.ZERO);
    System.out.println("Serving");
    firstWrite.join();
    store.stopCollector();
    Duration writeTime = Duration.ofHours(1);
    store.startCollector(writeTime);
    mayWrite.complete(true);
    while (Boolean.parseBoolean(args[6])) {
      store.awaitCollector();
      store.stopCollector();
      Files.delete(store.folder.resolve(".cursor"));
      store.startCollector(writeTime);
    }
    Thread.currentThread().join();
  }
}
