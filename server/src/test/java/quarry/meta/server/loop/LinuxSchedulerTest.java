package quarry.meta.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"BATCH, 3", "IDLE, 5"})
  void changesOneThreadsPolicy(LinuxScheduler.Policy policy, String expected) throws Exception {
    FutureTask<String> changed =
        new FutureTask<>(
            () -> {
              assertThatCode(() -> new LinuxScheduler().setPolicy(0, policy))
                  .doesNotThrowAnyException();
              return ownPolicy();
            });
    String before = ownPolicy();
    Thread.ofPlatform().start(changed);

    assertThat(changed.get()).isEqualTo(expected);
    assertThat(ownPolicy()).isEqualTo(before);
  }

  /** The 41st field. The second is a name in brackets, which may hold spaces. */
  private static String ownPolicy() throws IOException {
    String stat = Files.readString(THIS_THREAD.resolve("stat"));
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[41 - 3];
  }
}
