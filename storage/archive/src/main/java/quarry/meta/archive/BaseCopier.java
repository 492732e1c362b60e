package quarry.meta.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.LogSource.Pinned;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.LogPoint;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupInfo;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.BackupWriter;
import quarry.meta.backup.Overlay;
import quarry.meta.backup.PartialBackup;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.Presence;
import quarry.meta.follow.Source;
import quarry.meta.namespace.Tally.DamagedStoreException;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.sort.Background;

/**
 * Copies a base into {@link ArchiveFolder#nextBase} on another thread, so that the changes are
 * followed meanwhile. A copy that is cut short goes on from its last whole range, while its pin
 * lasts. For one thread.
 *
 * <p>A base usually follows a {@link BaseScan}, and is of the moment at which that ended. While no
 * base leads to the archive's end, the moments until then would be lost. So such a base is pinned
 * at once and read from its pin, and a scan stands in only if that pin does not last.
 */
final class BaseCopier {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  private static final int MAX_FAILED_READS = 3;

  private record Copy(
      long index,
      Runnable releasePin,
      CompletableFuture<BaseFile> result,
      AtomicBoolean cancelled) {}

  private final ArchiveSink sink;
  private final ArchiveFolder folder;
  private final LogSource source;
  private final BaseScan scan;
  private final DurableFiles disk;
  private final Executor thread;
  private final AtomicInteger failedReads = new AtomicInteger();
  private @Nullable Copy copy;
  private boolean hasLostPin;
  private boolean mayHaveLeftovers = true;

  /** The executor must run one task at a time, since all copies use one file. */
  BaseCopier(ArchiveSink sink, LogSource source, Source scans, Executor thread) {
    this.sink = sink;
    this.folder = sink.workFolder();
    this.disk = sink.disk();
    this.scan = new BaseScan(folder.nextBase(), scans, disk, thread);
    this.source = source;
    this.thread = thread;
  }

  /** Returns the earliest place for an archive's next base, if one is due. */
  static Optional<Cursor> nextDue(Archive archive) {
    Point end = archive.end();
    Optional<Point> newest = archive.baseFor(end.index());
    if (newest.isEmpty()) {
      List<Gap> missing = archive.missingEntries();
      Point since = missing.isEmpty() ? archive.start() : missing.getLast().to();
      return Optional.of(archive.cursorAt(since.index(), 0));
    }
    // After `reset-time`, the newest base is in the future.
    return Math.abs(end.timeMs() - newest.get().timeMs()) >= archive.baseInterval().toMillis()
        ? Optional.of(archive.cursorAt(newest.get().index() + 1, 0))
        : Optional.empty();
  }

  /**
   * Whether the next base must wait for its scan, which this starts. Only while it {@link #isIdle}.
   */
  boolean awaitsScan(Archive archive) throws IOException {
    boolean isRoutine =
        archive.baseFor(archive.end().index()).isPresent() && !archive.manifest.hasNextBase();
    mayHaveLeftovers = true;
    if (hasLostPin && !scan.hasBegun()) {
      PartialBackup.discard(folder.nextBase());
    }
    return (isRoutine || hasLostPin || scan.hasBegun()) && !scan.poll();
  }

  /**
   * Takes up the pin of an unfinished copy, or a new one. Only while it {@link #isIdle}. This
   * blocks, so that no changes are written past the base before a file can be started there.
   *
   * @param earliest the base must be of this history, and at this index or later
   */
  Pinned pin(Cursor earliest, Archive archive) throws IOException {
    Files.deleteIfExists(folder.nextBase());
    String token = archive.manifest.getNextBase().getToken();
    Pinned pinned = source.pin(token.isEmpty() ? Optional.empty() : Optional.of(token));
    if (!fits(pinned.cursor().index(), earliest, archive)) {
      pinned.release().run();
      pinned = source.pin(Optional.empty());
    }
    Archiver.requireSameHistory(earliest, pinned);
    if (!fits(pinned.cursor().index(), earliest, archive)) {
      pinned.release().run();
      throw new IOException("the node that was asked is behind the archive");
    }
    return pinned;
  }

  private static boolean fits(long index, Cursor earliest, Archive archive) {
    return index >= earliest.index()
        && (index >= archive.end().index() || archive.startsFileAt(index));
  }

  /**
   * Starts to read back the manifest's next base, if an earlier run has written all of it. Its pin
   * may be gone, and no later base would lead to the same moments. Only while it {@link #isIdle}.
   */
  boolean takeUpFinished(Cursor earliest, Archive archive) throws IOException {
    LogPoint at = archive.manifest.getNextBase().getAt();
    if (!archive.manifest.hasNextBase() || !fits(at.getIndex(), earliest, archive)) {
      return false;
    }
    if (Presence.exists(folder.baseAt(at))) {
      disk.rename(folder.baseAt(at), folder.nextBase());
    } else if (!Presence.exists(folder.nextBase())) {
      return false;
    }
    PartialBackup.discard(folder.nextBase());
    start(at.getIndex(), () -> {}, _ -> readFinished(Point.of(at), archive.clusterId()));
    return true;
  }

  /** Starts a copy, in place of any other. */
  void start(Pinned pinned) {
    start(pinned.cursor().index(), pinned.release(), cancelled -> copy(pinned, cancelled));
  }

  /**
   * Starts to make the base of an archive's first moment from the log's first entries, which it
   * must hold. The writer compares the result with the log's count and digest.
   */
  void startReplay(Archive archive) {
    Point at = archive.firstMoment();
    start(at.index(), () -> {}, cancelled -> replay(archive, at, cancelled));
  }

  private BaseFile replay(Archive archive, Point at, AtomicBoolean cancelled) throws IOException {
    LOG.info("Making a base at {} from the log's first entries", at);
    Files.deleteIfExists(folder.nextBase());
    PartialBackup.discard(folder.nextBase());
    try (PartialBackup partial = new PartialBackup(folder.nextBase(), disk);
        ArchivedNamespace namespace =
            new ArchivedNamespace(
                archive, Point.BEGINNING, at.index(), null, Overlay.LATEST, folder.bases())) {
      return readBack(at, write(namespace, partial, cancelled));
    }
  }

  private void start(long index, Runnable releasePin, IOFunction<AtomicBoolean, BaseFile> work) {
    cancel();
    hasLostPin = false;
    mayHaveLeftovers = true;
    AtomicBoolean cancelled = new AtomicBoolean();
    IOSupplier<BaseFile> staged = () -> sink.stage(work.apply(cancelled));
    copy =
        new Copy(
            index,
            releasePin,
            CompletableFuture.supplyAsync(staged.asSupplier(), thread),
            cancelled);
  }

  /** Frees the room of a copy that will not go on. Only while it {@link #isIdle}. */
  void discardUnfinished() throws IOException {
    if (mayHaveLeftovers) {
      scan.discard();
      PartialBackup.discard(folder.nextBase());
      Files.deleteIfExists(folder.nextBase());
      mayHaveLeftovers = false;
    }
  }

  boolean isIdle() {
    return copy == null;
  }

  /** Returns the base once it is whole, until {@link #cancel}. Throws what the copy threw. */
  Optional<BaseFile> result() throws IOException {
    try {
      return copy != null && copy.result.isDone()
          ? Optional.of(Background.await(copy.result))
          : Optional.empty();
    } catch (QuarryException e) {
      hasLostPin = e.code() == ErrorCode.PIN_LOST;
      throw e;
    }
  }

  /** Whether it has written all of a base that the archive needs, and can add once it is read. */
  boolean hasWrittenWanted(Archive archive) throws IOException {
    return copy != null
        && copy.index <= archive.end().index()
        && archive.wantsBaseAt(copy.index)
        && Presence.exists(folder.nextBase());
  }

  /** Cancels, and releases the pin unless the archive has moments to which only that leads. */
  void drop(Archive archive) {
    Copy dropped = copy;
    cancel();
    if (dropped != null && !archive.wantsBaseAt(dropped.index)) {
      dropped.releasePin.run();
    }
  }

  /** Keeps the pin, so that the copy can go on. */
  void cancel() {
    scan.cancel();
    if (copy != null) {
      copy.cancelled.set(true);
      copy = null;
    }
  }

  private BaseFile copy(Pinned pinned, AtomicBoolean cancelled) throws IOException {
    Files.deleteIfExists(folder.nextBase());
    try (PartialBackup partial = new PartialBackup(folder.nextBase(), disk)) {
      try {
        LOG.info("Copying a base at {}", pinned.point());
        BackupInfo written =
            scan.write(pinned.namespace(), partial, whole -> write(whole, partial, cancelled));
        return readBack(pinned.point(), written);
      } catch (DamagedStoreException e) {
        pinned.release().run();
        throw e;
      } catch (IOException e) {
        // On a full disk, the changes need the room more.
        if (!Thread.currentThread().isInterrupted()) {
          partial.forget();
        }
        throw e;
      }
    }
  }

  private static BackupInfo write(
      BackupSource namespace, PartialBackup partial, AtomicBoolean cancelled) throws IOException {
    return BackupWriter.writeSerially(
        namespace,
        partial,
        _ -> {
          if (cancelled.get()) {
            throw new CancellationException();
          }
        });
  }

  /**
   * It may be the only base for its moments. So it is deleted only if it can be read and is wrong
   * twice, or if the disk has failed to give it in several attempts.
   */
  private BaseFile readFinished(Point at, String clusterId) throws IOException {
    boolean isReadable = false;
    try {
      try {
        return parseFinished(at, clusterId);
      } catch (IOException perhapsPassing) {
        Files.copy(folder.nextBase(), OutputStream.nullOutputStream());
        isReadable = true;
        return parseFinished(at, clusterId);
      }
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()
          && (isReadable || failedReads.incrementAndGet() >= MAX_FAILED_READS)) {
        failedReads.set(0);
        Files.deleteIfExists(folder.nextBase());
      }
      throw e;
    }
  }

  private BaseFile parseFinished(Point at, String clusterId) throws IOException {
    BackupInfo found = BackupFile.read(folder.nextBase(), new BackupFile.Visitor() {});
    if (!found.clusterId().equals(clusterId) || found.index() != at.index()) {
      throw new IOException(folder.nextBase() + " is not the base at " + at);
    }
    failedReads.set(0);
    return describe(at, found);
  }

  /** Retention will delete older bases on the strength of this one. */
  private BaseFile readBack(Point at, BackupInfo written) throws IOException {
    if (!BackupFile.read(folder.nextBase(), new BackupFile.Visitor() {}).equals(written)) {
      Files.delete(folder.nextBase());
      throw new IOException(folder.nextBase() + " does not hold what was written");
    }
    return describe(at, written);
  }

  private BaseFile describe(Point at, BackupInfo written) throws IOException {
    return BaseFile.newBuilder()
        .setAt(at.toStored())
        .setBytes(Files.size(folder.nextBase()))
        .setObjects(written.objects())
        .setDigest(written.digest())
        .build();
  }
}
