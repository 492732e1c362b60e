package quarry.meta.storage.log;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import quarry.meta.consensus.raft.Recovery.LogPoint;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.storage.Disk;
import quarry.meta.storage.DiskWorker;
import quarry.meta.storage.format.SegmentStart;

/**
 * Carries out the log's changes, in order, on its own thread. All that queued up during one sync is
 * written together and shares the next. After a failure nothing more is written or acknowledged.
 */
final class LogWriter implements AutoCloseable {
  /** Entries that nobody waits for are gathered up to this size, to save wake-ups and writes. */
  private static final int BUFFER_BYTES = 256 << 10;

  /** Nor are they held for long: a killed listener's folder may be the last copy of them. */
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final Disk disk;
  private final SegmentSupply supply;
  private final Executor core;
  private final Consumer<LogPoint> onDurable;
  private final DiskWorker worker;
  private final AtomicLong backlogBytes = new AtomicLong();
  private volatile long writtenCounter;
  private volatile boolean failed;

  // Guarded by this.
  private List<DiskWorker.Job> queue = new ArrayList<>();
  private int queuedBytes;
  private boolean scheduled;
  private boolean writeIsTimed;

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
      Consumer<LogPoint> onDurable,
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
        new DiskWorker(
            "log-writer",
            disk,
            failure -> {
              failed = true;
              onFailure.accept(failure);
            });
  }

  /** Everything below this {@link SegmentFile#counter} can be read from the files. */
  long writtenCounter() {
    return writtenCounter;
  }

  /** The heap that unwritten entries take. */
  long backlogBytes() {
    return backlogBytes.get();
  }

  synchronized void append(Entry entry) {
    if (!writeIsTimed) {
      writeIsTimed = true;
      SOON.execute(this::writeWaiting);
    }
    int bytes = LogTail.memoryOf(entry);
    queuedBytes += bytes;
    backlogBytes.addAndGet(bytes);
    enqueue(() -> appender.add(entry), queuedBytes >= BUFFER_BYTES);
  }

  private synchronized void writeWaiting() {
    writeIsTimed = false;
    if (!queue.isEmpty()) {
      enqueue(() -> {}, true);
    }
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

  /** Deletes segments in the background, once a job has run there. */
  void deleteBefore(long sequence, DiskWorker.Job first) {
    enqueue(
        () -> {
          // A deletion must not reach the disk before the changes that made it safe.
          syncAndReport();
          supply.deleteBefore(sequence, first);
        },
        true);
  }

  private synchronized void enqueue(DiskWorker.Job job, boolean urgent) {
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
    List<DiskWorker.Job> jobs;
    int bytes;
    synchronized (this) {
      jobs = queue;
      bytes = queuedBytes;
      queue = new ArrayList<>();
      queuedBytes = 0;
      scheduled = false;
    }
    for (DiskWorker.Job job : jobs) {
      job.run();
    }
    jobs.clear(); // Or their entries would stay in the heap, uncounted, during the sync.
    appender.flush();
    writtenCounter = counter();
    backlogBytes.addAndGet(-bytes);
    if (!awaitingSync.isEmpty()) {
      syncAndReport();
      List<Runnable> done = List.copyOf(awaitingSync);
      awaitingSync.clear();
      core.execute(() -> done.forEach(Runnable::run));
    }
  }

  private void syncAndReport() throws IOException {
    appender.sync();
    onDurable.accept(new LogPoint(counter(), appender.salt()));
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
