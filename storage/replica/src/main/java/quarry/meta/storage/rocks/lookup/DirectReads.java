package quarry.meta.storage.rocks.lookup;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.io.AioQueue;
import quarry.meta.listenerstore.io.CachedFile;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.io.ReadQueue;

/**
 * Lends queues for reads that pass the page cache by, at a fifth of the processor time. Any thread.
 */
final class DirectReads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectReads.class);

  /** Three pages hold any block whose last row is under 4 KiB. */
  static final int MAX_BYTES = 3 * CachedFile.PAGE_BYTES;

  /** One is made only when all others are in use. */
  private static final int MAX_QUEUES = 32;

  private static final long ROOM_PER_QUEUE = 16L * AioQueue.DEPTH * MAX_BYTES;

  /** A read that has ended waits this long at most for the others, to save a wake-up. */
  private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One thread's at a time. A read that the kernel will not start at once fails. */
  static final class Queue {
    private final Deque<ReadQueue.Done> refused = new ArrayDeque<>();
    private final AioQueue reads;

    private Queue() throws IOException {
      reads =
          new AioQueue(
              new ReadQueue() {
                @Override
                public void add(Folder.Reader file, long offset, int length, Done done) {
                  refused.add(done);
                }

                @Override
                public void submit() {}
              },
              MAX_BYTES);
    }

    void add(CachedFile file, long offset, int length, ReadQueue.Done done) {
      reads.add(file.direct(), offset, length, done);
    }

    void submit() {
      reads.submit();
    }

    /** Reports some reads, or none. Pass whether the last call reported none. */
    void await(boolean isSlow) {
      if (!refused.isEmpty()) {
        while (!refused.isEmpty()) {
          refused.remove().failed(new IOException("the kernel refused a direct read"));
        }
      } else if (isSlow) {
        reads.awaitOne(LONG_WAIT_NANOS);
      } else {
        reads.awaitAll(GATHER_NANOS);
      }
    }

    void close() {
      try {
        reads.close();
      } catch (IOException e) {
        LOG.warn("Cannot close a queue of reads", e);
      }
    }
  }

  /** Hashes of the blocks that were read last. Threads that race here only misjudge a block. */
  private final int[] recent = new int[1 << 14];

  // Guarded by this.
  private final Deque<Queue> idle = new ArrayDeque<>();
  private long unmade;
  private boolean closed;

  /**
   * The buffers take a sixteenth of the room at most, or of the heap, which bounds direct memory.
   */
  DirectReads(long roomBytes) {
    long room = Math.min(roomBytes, Runtime.getRuntime().maxMemory());
    unmade = Math.min(MAX_QUEUES, room / ROOM_PER_QUEUE);
  }

  /**
   * Notes a read, and returns whether its block was read lately. Such a block belongs in the page
   * cache, or deleting a folder's keys in order would read each block dozens of times.
   */
  boolean isRepeat(CachedFile file, long offset) {
    long hash = (System.identityHashCode(file) + (offset << Integer.SIZE)) * 0x9e3779b97f4a7c15L;
    int slot = (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(recent.length)));
    int mark = (int) (hash >>> 16);
    boolean isKnown = recent[slot] == mark;
    recent[slot] = mark;
    return isKnown;
  }

  /** Returns null if all are in use, or the system gives none. */
  synchronized @Nullable Queue borrow() {
    if (!idle.isEmpty() || unmade == 0 || closed) {
      return idle.poll();
    }
    try {
      unmade--;
      return new Queue();
    } catch (IOException e) {
      LOG.info("Some old records will be read with a thread each: {}", e.getMessage());
      unmade = 0;
      return null;
    }
  }

  /** It must have no read left. */
  synchronized void giveBack(Queue queue) {
    if (closed) {
      queue.close();
    } else {
      idle.push(queue);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    idle.forEach(Queue::close);
    idle.clear();
  }
}
