package quarry.meta.server.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/**
 * The system calls that say how and where a thread runs. None needs a privilege. A change fails
 * only if its thread has just ended, so failures are ignored.
 */
final class LinuxScheduler {
  private static final int PRIO_PROCESS = 0;

  /** The size of the C library's {@code cpu_set_t}, for 1,024 cores. */
  private static final long CORE_SET_BYTES = 128;

  /** The C library has had {@code sched_setattr} only since 2025. */
  private static final long SYS_SCHED_SETATTR =
      switch (System.getProperty("os.arch")) {
        case "amd64" -> 314;
        case "aarch64" -> 274;
        default -> -1;
      };

  // struct sched_attr, from linux/sched/types.h.
  private static final int ATTR_BYTES = 48;
  private static final long ATTR_FLAGS = 8;
  private static final long ATTR_NICE = 16;
  private static final long ATTR_RUNTIME = 24;
  private static final long SCHED_FLAG_KEEP_POLICY = 8;

  private static final FunctionDescriptor AFFINITY =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

  private final MethodHandle getAffinity = libc("sched_getaffinity", AFFINITY);
  private final MethodHandle setAffinity = libc("sched_setaffinity", AFFINITY);
  private final MethodHandle setPriority =
      libc("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private final MethodHandle getPriority =
      libc("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private final MethodHandle syscall =
      libc(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private final int ownNiceness;

  LinuxScheduler() throws Throwable {
    ownNiceness = (int) libc("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invokeExact(0);
  }

  /** Puts a thread this many steps of niceness behind the one that made this object. */
  void lowerPriority(int thread, int steps) throws Throwable {
    int _ = (int) setPriority.invokeExact(PRIO_PROCESS, thread, ownNiceness + steps);
  }

  /**
   * Sets how long a thread runs at a time; zero is the system's default. Linux before 6.12 ignores
   * it.
   */
  void setSlice(int thread, long nanos) throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTR_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTR_BYTES);
      attributes.set(JAVA_LONG, ATTR_FLAGS, SCHED_FLAG_KEEP_POLICY);
      attributes.set(JAVA_INT, ATTR_NICE, (int) getPriority.invokeExact(PRIO_PROCESS, thread));
      attributes.set(JAVA_LONG, ATTR_RUNTIME, nanos);
      long _ = (long) syscall.invokeExact(SYS_SCHED_SETATTR, (long) thread, attributes, 0L);
    }
  }

  /** Returns the cores that the calling thread may use; none if the system has too many to say. */
  BitSet ownCores() throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment set = arena.allocate(CORE_SET_BYTES, Long.BYTES);
      int _ = (int) getAffinity.invokeExact(0, CORE_SET_BYTES, set);
      return BitSet.valueOf(set.toArray(JAVA_LONG));
    }
  }

  void setCores(int thread, BitSet cores) throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment set = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      int _ = (int) setAffinity.invokeExact(thread, set.byteSize(), set);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle libc(String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
