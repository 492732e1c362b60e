package quarry.meta.archive;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import org.apache.commons.io.function.IORunnable;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Times an archive's changes since its newest base: read in order, as Ledgerview does, and then
 * replayed into a namespace. On shared cores, the calling thread's CPU time shows what a quiet
 * machine would take. The arguments are the archive's folder and a scratch folder.
 */
public final class ReplayBenchmark {
  private long changes;

  private ReplayBenchmark() {}

  public static void main(String[] args) throws IOException {
    Archive archive = Archive.open(Path.of(args[0]));
    ReplayBenchmark run = new ReplayBenchmark();
    run.time("read", () -> run.read(archive));
    run.time(
        "replay",
        () -> {
          try (var namespace = archive.namespaceAt(archive.end().index(), Path.of(args[1]))) {
            namespace.scan(0, _ -> {});
          }
        });
  }

  private void read(Archive archive) throws IOException {
    try (ChangeReader reader = archive.changesAfter(archive.bases().getLast().index())) {
      for (ChangePage page; (page = reader.next()) != null; ) {
        changes += Pages.countChanges(page);
      }
    }
  }

  private void time(String name, IORunnable work) throws IOException {
    long wall = -System.nanoTime();
    long thread = -threadNanos();
    long process = -processNanos();
    work.run();
    System.out.printf(
        Locale.ROOT,
        "%s %,d changes: %,.0f a second; %,.0f a second of this thread, %,.0f of all threads%n",
        name,
        changes,
        changes * 1e9 / (wall + System.nanoTime()),
        changes * 1e9 / (thread + threadNanos()),
        changes * 1e9 / (process + processNanos()));
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
