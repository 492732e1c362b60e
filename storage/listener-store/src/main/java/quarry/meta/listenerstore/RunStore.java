package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.merge.Preload;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.read.ReadAhead;
import quarry.meta.listenerstore.read.WaitingPages;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.RunWriter;
import quarry.meta.listenerstore.run.StoreFailures;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.listenerstore.upgrade.OldFormat;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreMemory;
import quarry.meta.namespace.store.StoreView;

/**
 * An {@link OrderedStore} of sorted runs in one folder. It keeps no log, because the Raft log plays
 * that part. Somebody should call {@link #maintain} in the background. If nobody keeps up, the
 * writer does that work itself, so nothing here ever waits for another thread to start.
 */
public final class RunStore implements OrderedStore {
  private static final Logger LOG = LoggerFactory.getLogger(RunStore.class);

  /** How many merges may go on beside those of {@link #maintain}. */
  public static final int MAX_HELPERS = 4;

  /** One flush may set off more merges than fit in before the next, even at a low write rate. */
  private static final int FLUSHES_BEHIND_FOR_HELP = 3;

  /** Enough for the indexes that a scan passes through. */
  private static final long READ_ONLY_POOL_BYTES = 1 << 20;

  /** A writer that is ahead of the merges takes a step for this many bytes, or some 30 changes. */
  private static final int BYTES_PER_STEP_WHEN_BEHIND = 4096;

  /** Until its last buffer is this full, it leaves that to others: reads wait for the writer. */
  private static final double WRITER_HELPS_FROM = 0.5;

  /** The flush of a full buffer gives way to reads until the next one is this full. */
  private static final double FLUSH_IS_URGENT_FROM = 0.5;

  /**
   * How a store stands.
   *
   * @param liveBytes the runs that the manifest names
   * @param deadBytes other runs: replaced ones that pins still read, and a merge's first outputs
   * @param writtenBytes to runs, since it was opened
   * @param changes rows written, since it was opened
   */
  public record Usage(long liveBytes, long deadBytes, long writtenBytes, long changes) {}

  /** The lock is held for each step. Fair, so that a checkpoint or a close gets its turn. */
  private record Worker(Maintenance maintenance, ReentrantLock lock) {}

  private final Folder folder;
  private final Preload preload;
  private final ReadAhead readAhead;
  private final RunFiles files;
  private final Contents contents;
  private final LastingViews lasting;
  private final Commits commits;
  private final boolean readOnly;

  // Locks are taken in this order: the main worker's, a helper's, and that of the commits.
  private final Worker main;
  private final List<Worker> workers;

  private final AtomicBoolean flushWanted = new AtomicBoolean();
  private final AtomicLong changes = new AtomicLong();
  private volatile @Nullable StoreException failure;
  private volatile long awaitedBuffers;
  private volatile boolean closed;

  private RunStore(
      Folder folder, PagePool pool, StoreLimits limits, LongSupplier random, boolean readOnly) {
    this.folder = folder;
    this.readOnly = readOnly;
    this.preload = new Preload(pool, limits, this::runs);
    this.files = new RunFiles(folder, pool, preload, limits, random);
    this.readAhead = ReadAhead.shared(pool, limits);
    ThreadLocal<RunPages> waiting =
        ThreadLocal.withInitial(() -> new WaitingPages(pool, readAhead));
    try {
      Manifest manifest =
          readOnly ? Manifest.readMended(folder) : Manifest.read(folder, Manifest.NAME);
      if (!readOnly && manifest.runs().anyMatch(RunSummary::isOld)) {
        manifest.deleteOthers(folder);
        manifest = OldFormat.convert(folder, manifest, limits, random);
      }
      RunSet runs = files.open(manifest);
      var context = new LayerView.Context(waiting::get, limits.deadRows(), files.unconverted);
      this.contents = new Contents(runs, limits, context);
      if (!readOnly) {
        manifest.deleteOthers(folder);
      }
    } catch (IOException | RuntimeException e) {
      files.closeAll();
      throw StoreFailures.ofAny("open " + folder, e);
    }
    this.lasting = new LastingViews(contents, limits);
    this.commits = new Commits(folder, contents, files);
    this.workers =
        IntStream.rangeClosed(0, MAX_HELPERS)
            .mapToObj(
                i ->
                    new Maintenance(
                        i == 0, commits, folder, pool, limits, contents, files, lasting))
            .map(maintenance -> new Worker(maintenance, new ReentrantLock(true)))
            .toList();
    this.main = workers.getFirst();
  }

  /** Durably makes an empty store in a folder that holds none. */
  public static void create(Folder folder) {
    RangeWriter.assemble(folder, 0);
  }

  public static boolean isStore(Folder folder) {
    try {
      return folder.list().contains(Manifest.NAME);
    } catch (IOException e) {
      throw StoreFailures.of("list " + folder, e);
    }
  }

  /**
   * Opens a store or a checkpoint, reading the manifest and the root of each run.
   *
   * @param random names new runs, so it must differ between nodes and between restarts
   */
  public static RunStore open(
      Folder folder, PagePool pool, StoreLimits limits, LongSupplier random) {
    return new RunStore(folder, pool, limits, random, false);
  }

  /** Opens a store that nothing else has open. It changes no file, and takes little memory. */
  public static RunStore openReadOnly(Folder folder) {
    return new RunStore(
        folder, new PagePool(READ_ONLY_POOL_BYTES), StoreLimits.DEFAULT, () -> 0, true);
  }

  /** Returns the files of a checkpoint or a closed store, the manifest last. Reads only that. */
  public static List<FileInfo> describe(Folder folder) {
    try {
      return Manifest.read(folder, Manifest.NAME).files();
    } catch (IOException e) {
      throw StoreFailures.of("describe " + folder, e);
    }
  }

  @Override
  public void write(List<Row> rows) {
    write(rows, /* drains= */ false);
  }

  @Override
  public void drain(List<Row> rows) {
    write(rows, /* drains= */ true);
  }

  private void write(List<Row> rows, boolean drains) {
    checkWritable();
    for (Row row : rows) {
      RunWriter.checkSizes(row.key().length, row.value() == null ? 0 : row.value().length);
    }
    int count = rows.size();
    long added = drains ? contents.drain(rows) : contents.add(rows);
    changes.addAndGet(count);
    // Slowing down early spares the writer a pause as long as a whole flush.
    for (long left = added;
        left > 0 && isBehind() && contents.fill() > WRITER_HELPS_FROM;
        left -= BYTES_PER_STEP_WHEN_BEHIND) {
      maintain();
    }
    if (contents.fill() >= 1) {
      while (isBehind()) {
        maintain();
      }
      contents.endBuffer();
    }
  }

  @Override
  public boolean writesAtOnce() {
    return !isBehind();
  }

  /**
   * A heap with small buffers is small too, and cannot hold them, or a pin's, beside such a write.
   */
  @Override
  public boolean makeRoomFor(long bytes) {
    if (!contents.isHeavy(bytes)) {
      return false;
    }
    checkWritable();
    contents.endBuffer();
    while ((contents.fullBuffers() > 0 || main.maintenance.keepsBuffersForPins()) && !closed) {
      maintain();
    }
    return true;
  }

  @Override
  public boolean holdsVotersRows() {
    return false;
  }

  @Override
  public StoreView view() {
    return contents.view();
  }

  @Override
  public StoreView lastingView() {
    return lasting.open();
  }

  @Override
  public byte @Nullable [] getFlushed(byte[] key) {
    checkHealthy();
    try (LayerView durable = contents.durableView()) {
      return durable.get(key);
    }
  }

  @Override
  public void requestFlush() {
    flushWanted.set(true);
  }

  @Override
  public StoreMemory memory() {
    return preload;
  }

  @Override
  public List<byte[]> splits(int ranges) {
    return contents.runs().splits(ranges);
  }

  /**
   * Takes one step of a flush, merge or deletion: a fraction of a millisecond, or a few syncs.
   * Returns false if there was nothing to do. It also finishes what helpers have begun. Any thread.
   */
  public boolean maintain() {
    contents.prepareNextBuffer();
    if (contents.fullBuffers() == 0 && flushWanted.getAndSet(false)) {
      contents.endBuffer();
    }
    return step(main, true)
        || workers.stream().anyMatch(each -> each.maintenance.hasJob() && step(each, false));
  }

  /**
   * As {@link #maintain}, and beside it, for one of the helpers that count from 1. It starts a
   * merge only while the store {@link #needsHelp}.
   */
  public boolean help(int helper) {
    Worker worker = workers.get(helper);
    boolean mayStart = needsHelp();
    return (mayStart || worker.maintenance.hasJob()) && step(worker, mayStart);
  }

  /** For tests. A flush counts too. */
  int mergesInHand() {
    return commits.countInHand();
  }

  /** Whether one merge at a time is not keeping up. Any thread. */
  public boolean needsHelp() {
    return isAwaited() || main.maintenance.flushesBehind() >= FLUSHES_BEHIND_FOR_HELP;
  }

  /**
   * Lets it write what the node's required format level allows. Until then it writes only what the
   * oldest release beside it can read. Any thread.
   */
  public void followFormatLevel(IntSupplier level) {
    workers.forEach(worker -> worker.maintenance.follow(level));
  }

  /** While the disk is short, merges free even a few deleted rows. Any thread. */
  public void setShortOfSpace(boolean isShort) {
    workers.forEach(worker -> worker.maintenance.setShortOfSpace(isShort));
  }

  /**
   * As {@link #maintain}, and beside it, for reading pages into the pool before they are needed.
   */
  public boolean preload() {
    return work(preload::step);
  }

  /** How soon {@link #maintain} must catch up: 0 with a whole buffer's time left, 1 with none. */
  public double urgency() {
    return Math.min(1, contents.fill());
  }

  /**
   * Whether somebody is, or soon will be, waiting for {@link #maintain}. It turns true while there
   * is still time to flush before the {@link #backlog} reaches 1.
   */
  public boolean isAwaited() {
    return isBehind()
        || contents.flushedBuffers() < awaitedBuffers
        || (contents.fullBuffers() > 0
            && (main.maintenance.isOverdue() || contents.fill() > FLUSH_IS_URGENT_FROM));
  }

  /** Makes every write so far durable, and does the work for that on this thread. Any thread. */
  public void flush() {
    checkWritable();
    long wanted = contents.endBuffer();
    awaitedBuffers = wanted;
    while (contents.flushedBuffers() < wanted) {
      maintain();
      checkWritable();
    }
  }

  /**
   * Durably links the runs into an empty folder, which then opens as a store. It stands at the last
   * flush. Returns its files, as {@link #describe} would. Any thread.
   */
  public List<FileInfo> checkpoint(Folder target) {
    main.lock.lock();
    try {
      return commits.alone(() -> link(target));
    } catch (IOException e) {
      throw StoreFailures.of("write a checkpoint", e);
    } finally {
      main.lock.unlock();
    }
  }

  private List<FileInfo> link(Folder target) throws IOException {
    checkHealthy();
    Manifest manifest = Manifest.of(contents.runs().levels());
    for (RunSummary run : manifest.runs().toList()) {
      folder.link(run.name(), target);
    }
    manifest.write(target, Manifest.NAME);
    return manifest.files();
  }

  /** The share of the full write buffers at which the writer must wait. Any thread. */
  @Override
  public double backlog() {
    return (double) contents.fullBuffers() / StoreLimits.MAX_FULL_BUFFERS;
  }

  /** Any thread. */
  public Usage usage() {
    long live = contents.runs().bytes();
    return new Usage(
        live, Math.max(0, files.openBytes() - live), files.writtenBytes(), changes.get());
  }

  /** Writes what it can. Rows that are lost to a failure are still in the log. */
  @Override
  public void close() {
    main.lock.lock();
    try {
      if (!closed && !readOnly && failure == null) {
        flush();
      }
    } catch (StoreException e) {
      LOG.warn("The newest rows were not flushed, and will be applied again: {}", e.getMessage());
    } finally {
      closed = true;
      workers.forEach(RunStore::stop);
      files.closeAll();
      readAhead.clear();
      main.lock.unlock();
    }
  }

  /** Waits for its step in progress, which is its last. */
  private static void stop(Worker worker) {
    worker.lock.lock();
    try {
      worker.maintenance.endJobs();
    } finally {
      worker.lock.unlock();
    }
  }

  private boolean step(Worker worker, boolean mayStart) {
    worker.lock.lock();
    try {
      return work(() -> worker.maintenance.step(mayStart));
    } finally {
      worker.lock.unlock();
    }
  }

  private interface Step {
    boolean take() throws IOException;
  }

  private boolean work(Step step) {
    try {
      if (closed || readOnly) {
        return false;
      }
      checkHealthy();
      return step.take();
    } catch (IOException | RuntimeException e) {
      StoreException stopped = StoreFailures.ofAny("merge", e);
      failure = stopped;
      throw stopped;
    }
  }

  private RunSet runs() {
    return contents.runs();
  }

  private boolean isBehind() {
    return contents.fullBuffers() >= StoreLimits.MAX_FULL_BUFFERS && !closed;
  }

  private void checkWritable() {
    if (readOnly) {
      throw new IllegalStateException("the store is open only for reading");
    }
    checkHealthy();
  }

  private void checkHealthy() {
    StoreException earlier = failure;
    if (earlier != null) {
      throw new StoreException(String.valueOf(earlier.getMessage()), earlier.damaged(), earlier);
    }
    if (closed) {
      throw new StoreException("the store is closed", false, null);
    }
  }
}
