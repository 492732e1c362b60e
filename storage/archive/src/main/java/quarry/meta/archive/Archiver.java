package quarry.meta.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.LogSource.Pinned;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.client.Cursor;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.files.DurableFiles;
import quarry.meta.follow.ClockWatch;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.SessionSource;
import quarry.meta.follow.Source;
import quarry.meta.follow.WallClock;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.remote.BucketException;
import quarry.meta.remote.Location;

/**
 * Follows a cluster's log into a folder or a bucket. Its only position is the manifest's, so after
 * a kill it asks again for exactly what is not durable. For one thread; {@link #archive} and {@link
 * #lag} may be called from any.
 */
public final class Archiver implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  /** Entries are written once they have waited this long, or take this much. */
  static final long BLOCK_MS = 1_000;

  private static final int BLOCK_BYTES = 2 << 20;

  /** Asking again at once would cost the node and this process a request for every entry. */
  private static final long PAUSE_MS = 100;

  /** After a read that failed or took this long, the next one is given more time. */
  private static final long QUICK_MS = 1_500;

  static final long BASE_RETRY_MS = 5_000;

  /** Each try with a new pin starts a file, and so adds a line to the manifest. */
  private static final long LONGEST_BASE_RETRY_MS = 300_000;

  private final ArchiveWriter writer;
  private final LogSource source;
  private final ProvedChanges changes;
  private final ArchiveOptions options;
  private final OutsideClock clock;
  private final LongSupplier monotonicMs;
  private final Executor baseThread;
  private final BaseCopier bases;
  private final Executor gapThread;
  private final GapFiller gaps;
  private final EarlierPins earlierPins;
  private final MissedDoubts missedDoubts;
  final ArchiverClock witness;
  private final Backoff baseRetry;
  private final Lag lag;

  /** The entries after the archive's end, if it has a last index. */
  private ChangePage.Builder unwritten = ChangePage.newBuilder();

  /** Null once it has begun, and if the clock needs none. */
  private @Nullable ClockWatch watch;

  private int unwrittenBytes;
  private boolean begun;
  private boolean unavailable;
  private boolean wasQuick;
  private long writtenAtMs;

  /** The newest base when the log's first entries were last replayed. */
  private Optional<Point> replayedBeside = Optional.empty();

  Archiver(
      ArchiveSink sink,
      LogSource source,
      Source scans,
      ArchiveOptions options,
      OutsideClock clock,
      LongSupplier monotonicMs,
      Executor baseThread,
      Executor gapThread) {
    this.writer = new ArchiveWriter(sink, monotonicMs);
    this.source = source;
    this.changes = new ProvedChanges(source);
    this.options = options;
    this.clock = clock;
    this.baseThread = baseThread;
    this.bases = new BaseCopier(sink, source, scans, baseThread);
    this.gapThread = gapThread;
    this.gaps = new GapFiller(writer, source, gapThread, monotonicMs);
    this.earlierPins = new EarlierPins(writer, source, gapThread, monotonicMs);
    this.missedDoubts = new MissedDoubts(writer, source, monotonicMs);
    this.witness = new ArchiverClock(clock, sink);
    writer.setWitnessed(witness::toStored);
    this.monotonicMs = monotonicMs;
    this.baseRetry = new Backoff(BASE_RETRY_MS, LONGEST_BASE_RETRY_MS, monotonicMs);
    this.lag = new Lag(archive().map(this::lagAtStartMs).orElse(0L), monotonicMs);
    this.writtenAtMs = monotonicMs.getAsLong() - BLOCK_MS;
  }

  /** By the log's time, or by this machine's clock at the last write, whichever says more. */
  private long lagAtStartMs(Archive archive) {
    long storedMs = archive.manifest.getCompleteAtMs();
    long asOfMs = Math.min(archive.end().timeMs(), storedMs == 0 ? Long.MAX_VALUE : storedMs);
    return Math.max(0, clock.millis() - asOfMs);
  }

  /** Takes a folder that is missing, empty or an archive. It does not yet reach the cluster. */
  public static Archiver open(Path folder, QuarryClient cluster, ArchiveOptions options)
      throws IOException {
    return open(new FolderSink(folder, new DurableFiles()), cluster, options);
  }

  /**
   * As for a folder, with a prefix in a bucket.
   *
   * @param scratch a folder with room to make a base. Nothing in it needs to last
   */
  public static Archiver open(
      Location.Remote prefix, Path scratch, QuarryClient cluster, ArchiveOptions options)
      throws IOException {
    return open(BucketSink.open(prefix, scratch), cluster, options);
  }

  private static Archiver open(ArchiveSink sink, QuarryClient cluster, ArchiveOptions options) {
    // If the seeds belong to two histories, the client refuses for good whatever names neither.
    Session session =
        sink.found()
            .filter(found -> found.getHistoryId() != 0)
            .map(
                found ->
                    cluster.resume(new Cursor(found.getClusterId(), found.getHistoryId(), 0, 0)))
            .orElse(cluster);
    WallClock clock = new WallClock(InstantSource.system());
    Archiver archiver =
        new Archiver(
            sink,
            new ClusterSource(session),
            new SessionSource(session),
            options,
            clock,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            Executors.newSingleThreadExecutor(Thread.ofPlatform().name("base").daemon().factory()),
            Executors.newCachedThreadPool(Thread.ofPlatform().name("gaps").daemon().factory()));
    archiver.watch = new ClockWatch(new SessionSource(session), clock);
    return archiver;
  }

  /** What is durable. A new archive has nothing until the cluster has been reached. */
  public Optional<Archive> archive() {
    return Optional.ofNullable(writer.archive());
  }

  /** The archive holds every write that was acknowledged this long ago. */
  public Duration lag() {
    return lag.get();
  }

  /** Follows the log until {@code stopping} holds, and waits for a cluster that is down. */
  public void run(BooleanSupplier stopping) throws IOException, InterruptedException {
    while (!stopping.getAsBoolean()) {
      if (!step()) {
        Thread.sleep(PAUSE_MS);
      }
    }
    write();
  }

  /** Reads one page, does whatever is due, and returns whether the cluster has more to read. */
  public boolean step() throws IOException {
    boolean behind = false;
    try {
      behind = read();
      if (unavailable) {
        LOG.info("The cluster answers again");
      }
      unavailable = false;
    } catch (QuarryException e) {
      waitOut(e);
    }
    if (begun) {
      if (unwrittenBytes >= BLOCK_BYTES || monotonicMs.getAsLong() - writtenAtMs >= BLOCK_MS) {
        write();
      }
      writer.deleteExpired(clock.millis());
      earlierPins.step();
      if (!unavailable) {
        missedDoubts.step();
      }
      tendBases();
      behind |= gaps.step();
    }
    return behind;
  }

  private void waitOut(QuarryException failure) throws IOException {
    switch (failure.code()) {
      case UNAVAILABLE, INTERNAL -> {
        if (!unavailable) {
          LOG.warn("Waiting for the cluster: {}", failure.getMessage());
        }
        unavailable = true;
      }
      case WRONG_CLUSTER, CURSOR_AHEAD -> {
        write();
        throw new IOException(
            "%s is the archive of another cluster or history (%s). Keep it, and archive this cluster into a new folder"
                .formatted(writer.sink.store().root(), failure.getMessage()),
            failure);
      }
      default -> {
        write();
        throw failure;
      }
    }
  }

  private boolean read() throws IOException {
    if (writer.archive() == null) {
      create();
    }
    long askedAtMs = monotonicMs.getAsLong();
    Cursor cursor = cursor();
    Indexed<ChangePage> reply;
    boolean patient = !wasQuick;
    wasQuick = false;
    try {
      reply = changes.after(cursor, patient);
      wasQuick = monotonicMs.getAsLong() - askedAtMs < QUICK_MS;
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.CURSOR_COMPACTED) {
        throw e;
      }
      return skipGap();
    }
    resume();
    ChangePage page = reply.value();
    if (page.getLastIndex() > cursor.index()) {
      unwritten.addAllEntries(page.getEntriesList());
      unwritten.setLastIndex(page.getLastIndex()).setCursor(page.getCursor());
      unwrittenBytes += page.getSerializedSize();
    }
    witness.onRead(page, page.getLastIndex() >= reply.index());
    lag.onRead(askedAtMs, page.getLastIndex(), reply.index());
    return page.getLastIndex() < reply.index();
  }

  private void create() throws IOException {
    Pinned pinned = source.pin(Optional.empty());
    announce(writer.create(pinned.cursor(), pinned.toStored(), options));
    bases.start(pinned);
  }

  /** Not before the cluster has taken the cursor, so that a mistaken start changes nothing. */
  private void resume() throws IOException {
    if (!begun) {
      announce(writer.resume(options));
      // Before the first block, which may need the room.
      writer.deleteExpired(clock.millis());
    }
  }

  private void announce(Archive archive) {
    begun = true;
    if (watch != null) {
      // Not before, since its reads would tie the client to whichever history answers first.
      gapThread.execute(watch::repeat);
      gapThread.execute(witness::keepNoting);
      watch = null;
    }
    LOG.info("Archiving cluster {} after {}", archive.clusterId(), archive.end());
  }

  /** Returns false if it has to wait. */
  private boolean skipGap() throws IOException {
    write();
    if (begun && awaitsWrittenBase()) {
      return false;
    }
    Pinned pinned = source.pin(Optional.empty());
    requireSameHistory(cursor(), pinned);
    if (pinned.cursor().index() <= cursor().index()) {
      // The entries after the cursor are still to come.
      pinned.release().run();
      return true;
    }
    resume();
    if (awaitsWrittenBase()) {
      pinned.release().run();
      return false;
    }
    LOG.error(
        "The archive fell behind the log, and has a gap {}. It goes on from a new base, and fills"
            + " the gap if a node with the entries returns",
        writer.skipTo(pinned.toStored()));
    gaps.onNewGap();
    bases.drop(writer.current());
    bases.start(pinned);
    return true;
  }

  /**
   * Adds a base that is whole, and returns whether one is still being read back. The next copy
   * would take its file, and its pin may be gone.
   */
  private boolean awaitsWrittenBase() throws IOException {
    Archive archive = writer.current();
    if (bases.isIdle() && baseRetry.isDue()) {
      Optional<Cursor> earliest = BaseCopier.nextDue(archive);
      if (earliest.isPresent()) {
        tryForBase(() -> Optional.of(bases.takeUpFinished(earliest.get(), archive)));
      }
    }
    addCopiedBase();
    return bases.hasWrittenWanted(writer.current());
  }

  static void requireSameHistory(Cursor archived, Pinned pinned) {
    if (!pinned.cursor().clusterId().equals(archived.clusterId())
        || pinned.cursor().historyId() != archived.historyId()) {
      pinned.release().run();
      throw new IllegalStateException("the cluster has another history than the archive");
    }
  }

  private void write() throws IOException {
    if (unwritten.getLastIndex() > 0) {
      writer.append(unwritten.build(), clock.millis() - lag.ofReadMs());
      unwritten = ChangePage.newBuilder();
      unwrittenBytes = 0;
      writtenAtMs = monotonicMs.getAsLong();
    }
    lag.onWritten();
  }

  private boolean addCopiedBase() throws IOException {
    Optional<BaseFile> copied = tryForBase(bases::result);
    if (copied.isEmpty() || copied.get().getAt().getIndex() > cursor().index()) {
      return false;
    }
    write();
    add(copied.get());
    bases.drop(writer.current());
    baseRetry.reset();
    return true;
  }

  private void tendBases() throws IOException {
    if (!addCopiedBase()
        && bases.isIdle()
        && !unavailable
        && baseRetry.isDue()
        && !startEarlierBase()
        && !startFirstBase()) {
      Optional<Pinned> pinned = tryForBase(this::pinIfNeeded);
      if (pinned.isPresent()) {
        writer.beginBase(pinned.get().toStored());
        bases.start(pinned.get());
      }
    }
  }

  private void add(BaseFile base) throws IOException {
    Point at = Point.of(base.getAt());
    if (at.index() < writer.current().firstMoment().index()) {
      // It expired during its copy.
      Files.delete(writer.sink.workFolder().nextBase());
      return;
    }
    writer.addBase(base);
    LOG.info("Added a base of {} objects at {}", base.getObjects(), at);
  }

  /** The newest moments get their base first. */
  private boolean startEarlierBase() {
    Archive archive = writer.current();
    Optional<Pinned> held =
        archive.baseFor(archive.end().index()).flatMap(_ -> earlierPins.takeHeld());
    held.ifPresent(bases::start);
    return held.isPresent();
  }

  /** It is tried once for each newest base, so that a failure does not hold up the later ones. */
  private boolean startFirstBase() {
    Archive archive = writer.current();
    Optional<Point> newest = archive.baseFor(archive.end().index());
    if (newest.isEmpty()
        || newest.equals(replayedBeside)
        || archive.manifest.hasNextBase()
        || !archive.lacksFirstBase()
        || archive.reachFrom(0) < archive.firstMoment().index()) {
      return false;
    }
    replayedBeside = newest;
    bases.startReplay(archive);
    return true;
  }

  private Optional<Pinned> pinIfNeeded() throws IOException {
    Archive archive = writer.current();
    Optional<Cursor> earliest = BaseCopier.nextDue(archive);
    if (earliest.isEmpty() && archive.awaitedPins().isEmpty()) {
      bases.discardUnfinished();
    }
    return earliest.isEmpty()
            || bases.takeUpFinished(earliest.get(), archive)
            || bases.awaitsScan(archive)
        ? Optional.empty()
        : Optional.of(bases.pin(earliest.get(), archive));
  }

  private <T> Optional<T> tryForBase(IOSupplier<Optional<T>> step) throws IOException {
    try {
      return step.get();
    } catch (IOException | QuarryException e) {
      if (e instanceof BucketException failure && failure.isRefusal()) {
        throw failure;
      }
      LOG.warn("A base could not be copied, and will be tried again: {}", e.getMessage());
      if (e instanceof IOException) {
        bases.drop(writer.current());
      } else {
        bases.cancel();
      }
      baseRetry.failed();
      return Optional.empty();
    }
  }

  /** Behind everything that has been read. */
  private Cursor cursor() {
    Archive archive = writer.current();
    return unwritten.getLastIndex() > 0
        ? archive.cursorAt(unwritten.getLastIndex(), unwritten.getCursor().getHash())
        : archive.cursorAt(archive.end().index(), archive.end().hash());
  }

  /** Keeps the lock until the copy of a base has stopped writing. */
  @Override
  public void close() throws IOException {
    try (writer) {
      bases.cancel();
      if (gapThread instanceof ExecutorService service) {
        service.shutdownNow();
      }
      if (baseThread instanceof ExecutorService service) {
        service.shutdownNow();
        service.close();
      }
    }
  }
}
