package quarry.meta.listenerstore.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AioQueueTest implements ReadQueue.Done {
  private static final int PAGE = DiskFile.ALIGNMENT;

  @TempDir Path folder;
  private final Deque<Runnable> forWorkers = new ArrayDeque<>();
  private final List<Object> outcomes = new ArrayList<>();
  private int readByWorkers;
  private Runnable addNext = () -> {};

  /** A direct read of a page that is dirty in the cache must wait until that has been written. */
  @Test
  void aReadThatWouldBlockTheLoopGoesToAWorker() throws IOException {
    Random random = new Random(1);
    // More than one, since another process's sync may clean a page before it is read.
    for (int i = 0; i < 10; i++) {
      byte[] page = new byte[PAGE];
      random.nextBytes(page);
      assertThat(read(Files.write(folder.resolve("dirty-" + i), page), PAGE)).isEqualTo(page);
    }
    assertThat(readByWorkers).isPositive();
  }

  /** A tmpfs refuses the flag. Before Linux 6.6 it has no direct reads either. */
  @Test
  void whereTheKernelCannotPromiseNotToWaitEveryReadGoesToAWorker() throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(Files.isWritable(memory) && Files.getFileStore(memory).type().equals("tmpfs"));
    Path file = Files.write(Files.createTempFile(memory, "aio", null), new byte[PAGE]);
    try {
      assertThat(read(file, PAGE, PAGE, PAGE)).isEqualTo(new byte[PAGE]);
    } finally {
      Files.delete(file);
    }

    assumeTrue(readByWorkers > 0, "this kernel's tmpfs takes the flag");
    assertThat(readByWorkers).isEqualTo(3);
  }

  @Test
  void aReadPastTheEndOfItsFileFails() throws IOException {
    new DiskFolder(folder).write("short", new byte[PAGE]);

    assertThat(read(folder.resolve("short"), 2 * PAGE)).isInstanceOf(EOFException.class);
  }

  @Test
  void aReadThatFollowsOneByAWorkerIsStarted() throws IOException {
    new DiskFolder(folder).write("short", new byte[PAGE]);

    // A read past the end always goes to a worker.
    assertThat(read(folder.resolve("short"), 2 * PAGE, PAGE)).isEqualTo(new byte[PAGE]);
  }

  /** Asks for each length when the one before has ended, and returns the last outcome. */
  private Object read(Path path, int... lengths) throws IOException {
    try (DiskFile file = DiskFile.open(path, Libc.O_RDONLY, true);
        AioQueue queue = new AioQueue(new ExecutorQueue(forWorkers::add, Runnable::run))) {
      addNext =
          () -> {
            if (outcomes.size() < lengths.length) {
              queue.add(file, 0, lengths[outcomes.size()], this);
            }
          };
      addNext.run();
      queue.submit();
      await()
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                queue.reap();
                for (; !forWorkers.isEmpty(); readByWorkers++) {
                  forWorkers.remove().run();
                }
                return outcomes.size() >= lengths.length;
              });
    }
    assertThat(outcomes).hasSize(lengths.length);
    return outcomes.removeLast();
  }

  @Override
  public void read(MemorySegment bytes) {
    outcomes.add(bytes.toArray(JAVA_BYTE));
    addNext.run();
  }

  @Override
  public void failed(IOException cause) {
    outcomes.add(cause);
    addNext.run();
  }
}
