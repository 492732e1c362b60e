package quarry.meta.listenerstore.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The C library's calls that the JDK does not offer. A failure is an {@link IOException}. */
final class Libc {
  private static final String ARCH = System.getProperty("os.arch");
  private static final boolean ARM = ARCH.equals("aarch64");

  /** Whether the numbers below hold here. Elsewhere files are read through the page cache. */
  static final boolean IS_KNOWN_LINUX =
      System.getProperty("os.name").equals("Linux") && (ARM || ARCH.equals("amd64"));

  static final int O_RDONLY = 0;
  static final int O_WRONLY = 1;
  static final int O_DIRECT = ARM ? 0x10000 : 0x4000;
  static final int O_CLOEXEC = 0x80000;
  static final int O_NONBLOCK = 0x800;

  static final long SYS_IO_SETUP = ARM ? 0 : 206;
  static final long SYS_IO_DESTROY = ARM ? 1 : 207;
  static final long SYS_IO_SUBMIT = ARM ? 2 : 209;
  static final long SYS_IO_GETEVENTS = ARM ? 4 : 208;
  static final long SYS_EVENTFD2 = ARM ? 19 : 290;
  static final long SYS_MADVISE = ARM ? 233 : 28;
  static final long SYS_FADVISE = ARM ? 223 : 221;

  static final int ENOENT = 2;
  static final int EINTR = 4;
  static final int EAGAIN = 11;
  static final int EINVAL = 22;
  static final int EOPNOTSUPP = 95;

  /** A call that failed. */
  static final class ErrnoException extends IOException {
    private static final long serialVersionUID = 1;

    final int errno;

    ErrnoException(String what, int errno) {
      super(what + ": " + describe(errno));
      this.errno = errno;
    }
  }

  private static final Linker LINKER = Linker.nativeLinker();
  private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final ThreadLocal<MemorySegment> STATE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
  private static final FunctionDescriptor ON_FILE = FunctionDescriptor.of(JAVA_INT, JAVA_INT);
  private static final MethodHandle OPEN =
      bind("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), ERRNO);
  private static final MethodHandle CLOSE = bind("close", ON_FILE);
  private static final MethodHandle FSYNC = bind("fsync", ON_FILE, ERRNO);
  private static final MethodHandle PREAD = bind("pread", TRANSFER, ERRNO);
  private static final MethodHandle PWRITE = bind("pwrite", TRANSFER, ERRNO);
  private static final MethodHandle MALLOC =
      bind("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = bind("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle STRERROR =
      bind("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
  private static final MethodHandle SYSCALL =
      bind(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          ERRNO,
          Linker.Option.firstVariadicArg(1));

  /** As native libraries find it, so that a preloaded library sees our reads of their files too. */
  private static final class Linked {
    private static final MethodHandle DLSYM =
        bind("dlsym", FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS));

    static final MethodHandle PREAD = LINKER.downcallHandle(find("pread64"), TRANSFER, ERRNO);

    private static MemorySegment find(String symbol) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment name = arena.allocateFrom(symbol);
        return MemorySegment.ofAddress(
            invoke(_ -> (long) DLSYM.invokeExact(MemorySegment.NULL, name), MemorySegment.NULL));
      }
    }
  }

  private interface Call {
    long make(MemorySegment state) throws Throwable;
  }

  private Libc() {}

  static int open(Path file, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(file.toString());
      return (int) call("open " + file, state -> (int) OPEN.invokeExact(state, name, flags));
    }
  }

  static void close(int fd) {
    invoke(_ -> (int) CLOSE.invokeExact(fd), MemorySegment.NULL);
  }

  static void fsync(int fd) throws IOException {
    call("sync", state -> (int) FSYNC.invokeExact(state, fd));
  }

  static long pread(int fd, MemorySegment into, long offset) throws IOException {
    return call(
        "read", state -> (long) PREAD.invokeExact(state, fd, into, into.byteSize(), offset));
  }

  static long linkedPread(int fd, MemorySegment into, long offset) throws IOException {
    return call(
        "read", state -> (long) Linked.PREAD.invokeExact(state, fd, into, into.byteSize(), offset));
  }

  static long pwrite(int fd, MemorySegment from, long offset) throws IOException {
    return call(
        "write", state -> (long) PWRITE.invokeExact(state, fd, from, from.byteSize(), offset));
  }

  static long syscall(String name, long number, long a, long b, long c, long d, long e)
      throws IOException {
    return call(name, state -> (long) SYSCALL.invokeExact(state, number, a, b, c, d, e));
  }

  /** Returns zeroed memory, of which a large block is claimed only as it is touched; or 0. */
  static long calloc(long bytes) {
    return invoke(
        _ -> ((MemorySegment) MALLOC.invokeExact(1L, bytes)).address(), MemorySegment.NULL);
  }

  static void free(MemorySegment memory) {
    invoke(
        _ -> {
          FREE.invokeExact(memory);
          return 0;
        },
        MemorySegment.NULL);
  }

  private static String describe(int errno) {
    long text =
        invoke(_ -> ((MemorySegment) STRERROR.invokeExact(errno)).address(), MemorySegment.NULL);
    return MemorySegment.ofAddress(text).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  private static long call(String what, Call call) throws IOException {
    MemorySegment state = STATE.get();
    while (true) {
      long result = invoke(call, state);
      if (result != -1) {
        return result;
      }
      int errno = state.get(JAVA_INT, ERRNO_OFFSET);
      if (errno != EINTR) {
        throw new ErrnoException(what, errno);
      }
    }
  }

  private static long invoke(Call call, MemorySegment state) {
    try {
      return call.make(state);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static MethodHandle bind(String name, FunctionDescriptor type, Linker.Option... options) {
    return LINKER.downcallHandle(LINKER.defaultLookup().findOrThrow(name), type, options);
  }
}
