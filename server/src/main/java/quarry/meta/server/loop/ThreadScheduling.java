package quarry.meta.server.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux which of the node's threads a waiting read depends on.
 *
 * <p>A read passes through several threads, each for microseconds. By default, each of them may
 * wait 3 ms for a busy core, until a compaction or a long listing has used up its time slice. A
 * thread that asks for a shorter slice is run at once instead (since Linux 6.12), and gets no more
 * CPU for it. Java's thread priorities do nothing on Linux, and RocksDB and the JVM start threads
 * of their own, so this finds threads by name. It needs no privilege, and affects only speed.
 */
public final class ThreadScheduling {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduling.class);

  /** Pools start threads on demand, so new ones are looked for this often. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private record Policy(List<String> namePrefixes, int niceness, long sliceMicros) {}

  /** The first match counts. Every thread gets one, since a new thread inherits its creator's. */
  private static final List<Policy> POLICIES =
      List.of(
          new Policy(List.of("core", "request", "apply", "decide", "log-writer"), 0, 200),
          new Policy(List.of("VM Thread", "GC Thread"), 0, 200),
          new Policy(List.of("stat", "write-read"), 0, 700),
          new Policy(List.of("list", "changes"), 0, 1500),
          new Policy(List.of("rocksdb:", "C2 Compiler", "G1 Conc", "scan", "audit"), 5, 3000),
          new Policy(List.of(""), 0, 3000));

  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  // The first version of struct sched_attr. Its other fields stay 0, which is the normal policy.
  private static final int ATTR_BYTES = 48;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private static final Path TASKS = Path.of("/proc/self/task");

  private final long systemCall;
  private final MethodHandle syscall;
  private final int baseNiceness;
  private Set<Path> known = Set.of();

  private ThreadScheduling(long systemCall) throws Throwable {
    this.systemCall = systemCall;
    syscall =
        libc(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    baseNiceness = (int) libc("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invokeExact(0);
  }

  /** Runs for the rest of the process's life. */
  public static void start() {
    Long systemCall = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (systemCall != null && Files.isDirectory(TASKS) && !Boolean.getBoolean("quarry.plain")) {
      Thread.ofPlatform().name("scheduling").daemon().start(() -> run(systemCall));
    }
  }

  private static void run(long systemCall) {
    try {
      ThreadScheduling scheduling = new ThreadScheduling(systemCall);
      while (true) {
        Thread.sleep(INTERVAL);
        scheduling.visitNewThreads();
      }
    } catch (Throwable e) {
      LOG.warn("Threads keep their default scheduling, so reads may have longer tails", e);
    }
  }

  private void visitNewThreads() throws Throwable {
    Set<Path> live = new HashSet<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(TASKS)) {
      for (Path task : tasks) {
        if (known.contains(task) || apply(task)) {
          live.add(task);
        }
      }
    }
    known = live;
  }

  /** Returns false if the thread has ended. */
  private boolean apply(Path task) throws Throwable {
    String name;
    try {
      name = Files.readString(task.resolve("comm"));
    } catch (IOException ended) {
      return false;
    }
    Policy policy =
        POLICIES.stream()
            .filter(each -> each.namePrefixes.stream().anyMatch(name::startsWith))
            .findFirst()
            .orElseThrow();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attr = arena.allocate(ATTR_BYTES, Long.BYTES);
      attr.set(JAVA_INT, 0, ATTR_BYTES);
      attr.set(JAVA_INT, NICE_OFFSET, baseNiceness + policy.niceness);
      attr.set(JAVA_LONG, RUNTIME_OFFSET, policy.sliceMicros * 1000);
      long threadId = Long.parseLong(task.getFileName().toString());
      if ((long) syscall.invokeExact(systemCall, threadId, attr, 0L) != 0) {
        LOG.debug("The system refused to reschedule {}", name.strip());
      }
    }
    return true;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
