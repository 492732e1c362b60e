package quarry.meta.listenerstore.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Direct reads, many to one system call, by Linux AIO. Container profiles that forbid io_uring
 * allow it. The kernel signals {@link #eventFd} as reads end, and the loop then calls {@link
 * #reap}.
 */
public final class AioQueue implements ReadQueue, AutoCloseable {
  /** Reads at the disk at once. At a millisecond each, that is more than one loop can ask for. */
  public static final int DEPTH = 128;

  // struct iocb and struct io_event, from linux/aio_abi.h. Operation 0 is a read.
  private static final long IOCB_BYTES = 64;
  private static final long IOCB_DATA = 0;
  private static final long IOCB_RW_FLAGS = 12;
  private static final long IOCB_FILDES = 20;
  private static final long IOCB_BUF = 24;
  private static final long IOCB_NBYTES = 32;
  private static final long IOCB_OFFSET = 40;
  private static final long IOCB_FLAGS = 56;
  private static final long IOCB_RESFD = 60;
  private static final int IOCB_FLAG_RESFD = 1;
  private static final int RWF_NOWAIT = 8;
  private static final long EVENT_BYTES = 32;
  private static final long EVENT_RES = 16;
  private static final long TIMESPEC_BYTES = 16;
  private static final long TIMESPEC_NANOS = 8;

  private record Read(Folder.Reader file, long offset, int length, Done done) {}

  private final Arena arena = Arena.ofAuto();
  private final int slotBytes;
  private final MemorySegment buffers;
  private final MemorySegment blocks = arena.allocate(DEPTH * IOCB_BYTES, Long.BYTES);
  private final MemorySegment pointers = arena.allocate(JAVA_LONG, DEPTH);
  private final MemorySegment events = arena.allocate(DEPTH * EVENT_BYTES, Long.BYTES);
  private final MemorySegment timeout = arena.allocate(TIMESPEC_BYTES, Long.BYTES);

  private final Deque<Read> waiting = new ArrayDeque<>();
  private final @Nullable Read[] started = new Read[DEPTH];

  /** A stack, so that the same few buffers stay in the processor's cache. */
  private final int[] freeSlots = IntStream.range(0, DEPTH).toArray();

  private int freeCount = DEPTH;
  private final ReadQueue fallback;
  private final long context;
  private final int eventFd;
  private boolean closed;

  /** The file system refuses {@link #RWF_NOWAIT}, without which a read could block the loop. */
  private boolean couldBlock;

  /**
   * Throws if this kernel or container has no AIO to give.
   *
   * @param fallback for files that are not open for direct reads, and reads that the kernel refuses
   */
  public AioQueue(ReadQueue fallback) throws IOException {
    this(fallback, MAX_BYTES);
  }

  /** Takes less memory, and leaves reads of more than {@code slotBytes} to the fallback. */
  public AioQueue(ReadQueue fallback, int slotBytes) throws IOException {
    if (!Libc.IS_KNOWN_LINUX) {
      throw new IOException("AIO needs Linux on x86-64 or ARM64");
    }
    this.fallback = fallback;
    this.slotBytes = slotBytes;
    this.buffers = arena.allocate((long) DEPTH * slotBytes, DiskFile.ALIGNMENT);
    MemorySegment made = arena.allocate(JAVA_LONG);
    Libc.syscall("io_setup", Libc.SYS_IO_SETUP, DEPTH, made.address(), 0, 0, 0);
    context = made.get(JAVA_LONG, 0);
    int flags = Libc.O_CLOEXEC | Libc.O_NONBLOCK;
    try {
      eventFd = (int) Libc.syscall("eventfd", Libc.SYS_EVENTFD2, 0, flags, 0, 0, 0);
    } catch (IOException e) {
      destroy();
      throw e;
    }
  }

  /** Nothing reads it, so it must be watched for edges. */
  public int eventFd() {
    return eventFd;
  }

  @Override
  public void add(Folder.Reader file, long offset, int length, Done done) {
    if (file instanceof DiskFile disk
        && disk.direct
        && length <= slotBytes
        && !closed
        && !couldBlock) {
      waiting.add(new Read(disk, offset, length, done));
    } else {
      fallBack(new Read(file, offset, length, done));
    }
  }

  @Override
  public void submit() {
    int count = Math.min(freeCount, waiting.size());
    for (int i = 0; i < count; i++) {
      int slot = freeSlots[--freeCount];
      pointers.setAtIndex(JAVA_LONG, i, describe(slot, waiting.remove()));
    }
    int sent = count == 0 ? 0 : send(count);
    for (int i = sent; i < count; i++) {
      Read read = take((int) ((pointers.getAtIndex(JAVA_LONG, i) - blocks.address()) / IOCB_BYTES));
      fallBack(read);
    }
    if (sent < count) {
      // No signal may come to start the rest.
      waiting.forEach(this::fallBack);
      waiting.clear();
    }
    fallback.submit();
  }

  /** Reports the reads that have ended, and starts those that waited for their places. */
  public void reap() {
    reap(0, 0);
  }

  /**
   * As {@link #reap}, for a thread that has no loop. It first waits until all reads have ended, or
   * for under a second.
   */
  public void awaitAll(long mostNanos) {
    reap(DEPTH - freeCount, mostNanos);
  }

  /** As {@link #awaitAll}, but one read is enough. */
  public void awaitOne(long mostNanos) {
    reap(1, mostNanos);
  }

  private void reap(int least, long mostNanos) {
    if (freeCount == DEPTH) {
      return;
    }
    timeout.set(JAVA_LONG, TIMESPEC_NANOS, mostNanos);
    long count;
    try {
      count =
          Libc.syscall(
              "io_getevents",
              Libc.SYS_IO_GETEVENTS,
              context,
              least,
              DEPTH,
              events.address(),
              timeout.address());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (long at = 0; at < count * EVENT_BYTES; at += EVENT_BYTES) {
      report((int) events.get(JAVA_LONG, at), events.get(JAVA_LONG, at + EVENT_RES));
    }
    submit();
  }

  /** Waits until the kernel is done with the buffers. Reads that had not been reported fail. */
  @Override
  public void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    destroy();
    Libc.close(eventFd);
    for (int slot = 0; slot < DEPTH; slot++) {
      if (started[slot] != null) {
        waiting.add(take(slot));
      }
    }
    while (!waiting.isEmpty()) {
      waiting.remove().done.failed(new IOException("the node is stopping"));
    }
  }

  /** Its caller may add another read when this one ends, and no signal would start that. */
  private void fallBack(Read read) {
    fallback.add(
        read.file,
        read.offset,
        read.length,
        new Done() {
          @Override
          public void read(MemorySegment bytes) {
            read.done.read(bytes);
            submit();
          }

          @Override
          public void failed(IOException cause) {
            read.done.failed(cause);
            submit();
          }
        });
  }

  private long describe(int slot, Read read) {
    started[slot] = read;
    long at = slot * IOCB_BYTES;
    blocks.set(JAVA_LONG, at + IOCB_DATA, slot);
    blocks.set(JAVA_INT, at + IOCB_RW_FLAGS, RWF_NOWAIT);
    blocks.set(JAVA_INT, at + IOCB_FILDES, ((DiskFile) read.file).fd);
    blocks.set(JAVA_LONG, at + IOCB_BUF, buffers.address() + (long) slot * slotBytes);
    blocks.set(JAVA_LONG, at + IOCB_NBYTES, read.length);
    blocks.set(JAVA_LONG, at + IOCB_OFFSET, read.offset);
    blocks.set(JAVA_INT, at + IOCB_FLAGS, IOCB_FLAG_RESFD);
    blocks.set(JAVA_INT, at + IOCB_RESFD, eventFd);
    return blocks.address() + at;
  }

  /** Returns how many the kernel took. The fallback will meet and report any lasting error. */
  private int send(int count) {
    try {
      return (int)
          Libc.syscall("io_submit", Libc.SYS_IO_SUBMIT, context, count, pointers.address(), 0, 0);
    } catch (IOException refused) {
      if (refused instanceof Libc.ErrnoException e && e.errno == Libc.EOPNOTSUPP) {
        couldBlock = true;
      }
      return 0;
    }
  }

  private void report(int slot, long result) {
    Read read = requireNonNull(started[slot]);
    try {
      if (result == read.length) {
        read.done.read(buffers.asSlice((long) slot * slotBytes, read.length));
      } else if (result >= 0 || result == -Libc.EAGAIN) {
        // A read that may not wait can also stop short. The fallback tells that from a file's end.
        fallBack(read);
      } else {
        read.done.failed(new Libc.ErrnoException("read", (int) -result));
      }
    } finally {
      take(slot);
    }
  }

  private Read take(int slot) {
    Read read = requireNonNull(started[slot]);
    started[slot] = null;
    freeSlots[freeCount++] = slot;
    return read;
  }

  private void destroy() throws IOException {
    Libc.syscall("io_destroy", Libc.SYS_IO_DESTROY, context, 0, 0, 0, 0);
  }
}
