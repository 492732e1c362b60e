package quarry.meta.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LinuxSchedulerTest {
  private static final Path THIS_THREAD = Path.of("/proc/thread-self");

  @Test
  void pinsOneThreadAndSetsItFreeAgain() throws Throwable {
    LinuxScheduler scheduler = new LinuxScheduler();
    BitSet all = scheduler.ownCores();
    BitSet last = new BitSet();
    last.set(all.length() - 1);
    CompletableFuture<Void> done = new CompletableFuture<>();

    Thread.ofPlatform()
        .start(
            () -> {
              try {
                int thread = Integer.parseInt(THIS_THREAD.toRealPath().getFileName().toString());
                scheduler.setCores(thread, last);
                assertThat(Files.readAllLines(THIS_THREAD.resolve("status")))
                    .contains("Cpus_allowed_list:\t" + (all.length() - 1));
                scheduler.setCores(thread, all);
                assertThat(scheduler.ownCores()).isEqualTo(all);
                done.complete(null);
              } catch (Throwable e) {
                done.completeExceptionally(e);
              }
            });
    done.join();
  }
}
