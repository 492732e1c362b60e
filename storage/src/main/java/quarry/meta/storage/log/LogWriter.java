package quarry.meta.storage.log;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.storage.Disk;
import quarry.meta.storage.Worker;
import quarry.meta.storage.format.SegmentStart;

/**
 * Carries out the log's changes, in order, on its own thread. All that queued up during one sync is
 * written together and shares the next. After a failure nothing more is written or acknowledged.
 */
final class LogWriter implements AutoCloseable {
  /** Entries that nobody waits for are gathered up to this size, to save wake-ups and writes. */
  private static final int BUFFER_BYTES = 256 << 10;

  /** A disk this far behind holds up the caller, rather than exhaust the heap. */
  private static final int MAX_BACKLOG_BYTES = 24 << 20;

  private final Disk disk;
  private final SegmentSupply supply;
  private final Executor core;
  private final LongConsumer onDurable;
  private final Worker worker;
  private final Semaphore backlog = new Semaphore(MAX_BACKLOG_BYTES);
  private volatile long writtenCounter;
  private volatile boolean failed;

  // Guarded by this.
  private List<Worker.Job> queue = new ArrayList<>();
  private int queuedBytes;
  private boolean scheduled;

  // The writer thread's.
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final List<Runnable> awaitingSync = new ArrayList<>();
  private SegmentAppender appender;

  /** Begins a segment, durably, on the calling thread. */
  LogWriter(
      Disk disk,
      SegmentSupply supply,
      SegmentStart start,
      Executor core,
      LongConsumer onDurable,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.disk = disk;
    this.supply = supply;
    this.core = core;
    this.onDurable = onDurable;
    this.appender = new SegmentAppender(disk, supply.take(), buffer);
    try {
      appender.add(start);
      appender.sync();
    } catch (IOException e) {
      appender.close();
      throw e;
    }
    this.writtenCounter = counter();
    this.worker =
        new Worker(
            "log-writer",
            failure -> {
              failed = true;
              backlog.release(MAX_BACKLOG_BYTES);
              onFailure.accept(failure);
            });
  }

  /** Everything below this {@link SegmentFile#counter} can be read from the files. */
  long writtenCounter() {
    return writtenCounter;
  }

  /** Waits until the backlog has room for an entry. Call it first, holding no lock. */
  void reserve(Entry entry) {
    if (!failed) {
      backlog.acquireUninterruptibly(weight(entry));
    }
  }

  synchronized void append(Entry entry) {
    queuedBytes += weight(entry);
    enqueue(() -> appender.add(entry), queuedBytes >= BUFFER_BYTES);
  }

  void begin(SegmentStart start) {
    enqueue(() -> roll(start), true);
  }

  void sync(Runnable done) {
    enqueue(() -> awaitingSync.add(done), true);
  }

  /** Runs a short action on the writer thread once all earlier entries are in the files. */
  void afterWrite(Runnable action) {
    enqueue(
        () -> {
          appender.flush();
          action.run();
        },
        true);
  }

  void deleteBefore(long sequence) {
    enqueue(
        () -> {
          // A deletion must not reach the disk before the changes that made it safe.
          appender.sync();
          supply.deleteBefore(sequence);
        },
        true);
  }

  private static int weight(Entry entry) {
    return Math.min(LogTail.memoryOf(entry), MAX_BACKLOG_BYTES - BUFFER_BYTES);
  }

  private synchronized void enqueue(Worker.Job job, boolean urgent) {
    if (failed) {
      return;
    }
    queue.add(job);
    if (urgent && !scheduled) {
      scheduled = true;
      worker.submit(this::drain);
    }
  }

  private void drain() throws IOException {
    List<Worker.Job> jobs;
    int bytes;
    synchronized (this) {
      jobs = queue;
      bytes = queuedBytes;
      queue = new ArrayList<>();
      queuedBytes = 0;
      scheduled = false;
    }
    for (Worker.Job job : jobs) {
      job.run();
    }
    appender.flush();
    writtenCounter = counter();
    backlog.release(bytes);
    if (!awaitingSync.isEmpty()) {
      appender.sync();
      onDurable.accept(writtenCounter);
      List<Runnable> done = List.copyOf(awaitingSync);
      awaitingSync.clear();
      core.execute(() -> done.forEach(Runnable::run));
    }
  }

  private void roll(SegmentStart start) throws IOException {
    appender.sync();
    appender.close();
    if (appender.written() != start.getPreviousEnd()) {
      throw new IllegalStateException("the index disagrees with " + appender.file().path());
    }
    SegmentSupply.Blank next = supply.take();
    supply.trim(appender.file(), appender.written());
    appender = new SegmentAppender(disk, next, buffer);
    appender.add(start);
  }

  private long counter() {
    return SegmentFile.counter(appender.file().sequence(), appender.written());
  }

  /** Unless the writer has failed, makes everything durable and vouches for it. */
  @Override
  public void close() {
    worker.submit(
        () -> {
          drain();
          appender.sync();
          appender.add(Empty.getDefaultInstance());
          appender.sync();
        });
    worker.close();
    failed = true;
    try {
      appender.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
