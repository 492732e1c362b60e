package quarry.meta.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LinuxSchedulerTest {
  private static final Path THIS_THREAD = Path.of("/proc/thread-self");

  @Test
  void shortensASliceAndKeepsTheNiceness() throws Throwable {
    Runtime.Version kernel =
        Runtime.Version.parse(
            System.getProperty("os.version").replaceAll("^(\\d+\\.\\d+).*", "$1.1"));
    assumeThat(kernel).isGreaterThan(Runtime.Version.parse("6.12"));
    LinuxScheduler scheduler = new LinuxScheduler();
    CompletableFuture<Path> self = new CompletableFuture<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    Thread.ofPlatform()
        .start(
            () -> {
              self.completeAsync(() -> Path.of("/proc").resolve(ownName()), Runnable::run);
              done.join();
            });
    try {
      int thread = Integer.parseInt(self.join().getFileName().toString());
      Path figures = self.join().resolve("sched");
      scheduler.lowerPriority(thread, 1);
      String priority = lineOf(figures, "prio");

      scheduler.setSlice(thread, 123_000);

      assertThat(lineOf(figures, "se.slice")).endsWith(" 123000");
      assertThat(lineOf(figures, "prio")).isEqualTo(priority);
    } finally {
      done.complete(null);
    }
  }

  private static Path ownName() {
    try {
      return Files.readSymbolicLink(THIS_THREAD);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String lineOf(Path file, String name) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(name))
        .findFirst()
        .orElseThrow();
  }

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
