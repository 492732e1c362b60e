package quarry.meta.server.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the threads that no read waits for, so that a burst of reads gets the
 * cores and compaction catches up afterwards. Java's thread priorities do nothing on Linux, and
 * RocksDB and the JVM start threads of their own, so this finds threads by name. It needs no
 * privilege, and affects only speed.
 */
public final class BackgroundThreads {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundThreads.class);

  /** Work that can wait for a minute. It gets a whole core only where reads leave one. */
  private static final List<String> DEFERRABLE = List.of("rocksdb:low", "audit");

  private static final int DEFERRABLE_NICENESS = 19;

  /** Work that can wait for a second. It gets a sixth of a core against one busy thread. */
  private static final List<String> BACKGROUND =
      List.of("rocksdb:", "store-write", "C2 Compiler", "G1 Conc", "scan");

  private static final int BACKGROUND_NICENESS = 7;

  /** Readers of the disk are many, and must not crowd out the event loops or the apply step. */
  private static final String READER_PREFIX = "read-";

  private static final int READER_NICENESS = 5;

  /** Pools start threads on demand, so new ones are looked for this often. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Path TASKS = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;

  private BackgroundThreads() {}

  /** Runs for the rest of the process's life. */
  public static void start() {
    Thread.ofPlatform().name("priorities").daemon().start(BackgroundThreads::run);
  }

  private static void run() {
    try {
      MethodHandle setPriority =
          libc("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      int own = (int) libc("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invokeExact(0);
      for (Set<Integer> known = Set.of(); ; Thread.sleep(INTERVAL)) {
        Set<Integer> live = threadIds();
        for (int id : live) {
          int niceness = known.contains(id) ? 0 : nicenessOf(id);
          if (niceness > 0) {
            // This fails only if the thread has just ended.
            int _ = (int) setPriority.invokeExact(PRIO_PROCESS, id, own + niceness);
          }
        }
        known = live;
      }
    } catch (Throwable e) {
      LOG.warn("Background threads keep their priority, so reads may have longer tails", e);
    }
  }

  private static Set<Integer> threadIds() throws IOException {
    Set<Integer> ids = new HashSet<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASKS)) {
      tasks.forEach(task -> ids.add(Integer.valueOf(task.getFileName().toString())));
    }
    return ids;
  }

  private static int nicenessOf(int id) {
    try {
      String name = Files.readString(TASKS.resolve(id + "/comm"));
      if (name.startsWith(READER_PREFIX)) {
        return READER_NICENESS;
      }
      if (DEFERRABLE.stream().anyMatch(name::startsWith)) {
        return DEFERRABLE_NICENESS;
      }
      return BACKGROUND.stream().anyMatch(name::startsWith) ? BACKGROUND_NICENESS : 0;
    } catch (IOException ended) {
      return 0;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
