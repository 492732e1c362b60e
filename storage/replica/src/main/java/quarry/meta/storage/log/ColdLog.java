package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.files.Presence;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.Disk;
import quarry.meta.storage.DiskWorker;

/**
 * The segments that the log has dropped, kept for readers of the change stream. The newest lead up
 * to the log's base without a gap. Older ones may be <em>detached</em>: the log started afresh
 * after them, or a segment in between was lost. Replicas never read them, a start does not check
 * them, and the heap holds nothing for their entries. Nothing depends on them either: a faulty one
 * is dropped, and the node goes on. Thread-safe, and no lock is held while waiting for the disk.
 */
public final class ColdLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ColdLog.class);

  private final Disk disk;
  private final Path logFolder;
  private final Path folder;
  private final IntSupplier formatLevel;
  private final LongSupplier logBytes;

  /** Not the log's own reader, so that a long backlog here does not hold up a replica. */
  private final DiskWorker reader;

  // Guarded by this.
  private final NavigableMap<Long, ColdSegment> byLastIndex = new TreeMap<>();
  private long bytes;
  private boolean hasRoom;

  /** The segments that end at this index or before it are detached. */
  private long detachedThrough;

  /** When the node last came back: it started, or found that it was behind every other log. */
  private Instant returnedAt = Instant.now();

  /**
   * Keeps the segments from before the log's base, unless they prove to be of another log.
   *
   * @param logBytes the size of the log proper; asked only by {@link #trim}
   */
  ColdLog(Path logFolder, Position logBase, LongSupplier logBytes, FileLog.Host host)
      throws IOException {
    this.logBytes = logBytes;
    this.disk = host.disk();
    this.logFolder = logFolder;
    this.folder = folderOf(logFolder);
    this.formatLevel = host.formatLevel();
    this.reader = new DiskWorker("log-cold", host.disk(), host.onFailure());
    List<Path> files = Presence.isDirectory(folder) ? Disk.list(folder) : List.of();
    long next = logBase.getIndex();
    for (Path file : files.reversed()) {
      ColdSegment segment = ColdSegment.named(file);
      if (segment == null) {
        continue;
      }
      if (segment.lastIndex() == logBase.getIndex() && segment.lastHash() != logBase.getHash()) {
        next = 0;
      }
      if (segment.lastIndex() > next) {
        Files.delete(file);
        continue;
      }
      if (segment.lastIndex() < next) {
        detachThrough(segment.lastIndex());
      }
      hold(segment);
      next = segment.baseIndex();
    }
  }

  /** Beside the log's folder, so that it is not set aside with a damaged log. */
  public static Path folderOf(Path logFolder) {
    return logFolder.resolveSibling(logFolder.getFileName() + "-cold");
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** The index just before its first entry that leads up to the log, or else the log's own. */
  synchronized long baseIndex(long logBaseIndex) {
    ColdSegment first = holding(detachedThrough + 1);
    return first == null ? logBaseIndex : first.baseIndex();
  }

  synchronized boolean holdsDetached(long index) {
    ColdSegment segment = holding(index);
    return segment != null && segment.baseIndex() < index && isDetached(segment);
  }

  /**
   * Takes the segments that the log has just dropped. They can be read at once.
   *
   * @return must run before their files leave the log's folder
   */
  synchronized DiskWorker.Job take(List<Segment> dropped) {
    if (holding(detachedThrough + 1) == null
        && (!hasRoom || formatLevel.getAsInt() < FormatLevel.SECOND)) {
      return () -> {};
    }
    List<ColdSegment> taken =
        dropped.stream()
            .filter(segment -> segment.count() > 0)
            .map(segment -> ColdSegment.of(segment, segment.last()))
            .toList();
    taken.forEach(this::hold);
    return () -> link(taken);
  }

  /**
   * Takes what is committed of a log that starts afresh after an index.
   *
   * @return must run once the entries are in their files, and before those leave the log's folder.
   *     They can be read from then on
   */
  synchronized Runnable detach(List<ColdSegment> committed, long newBaseIndex) {
    detachThrough(newBaseIndex);
    returnedAt = Instant.now();
    return committed.isEmpty() ? () -> {} : () -> linkDetached(committed);
  }

  /** Forgets everything. The result deletes the files. */
  synchronized DiskWorker.Job clear() {
    List<ColdSegment> all = List.copyOf(byLastIndex.values());
    all.forEach(this::forget);
    detachedThrough = 0;
    return () -> delete(all);
  }

  /**
   * Deletes the oldest segments until the rest fit, and none was last written before a time. A node
   * that has come back since that time deletes none for its age: they may be the last copy, and
   * nobody could ask for them while it was away. Waits for the disk. Until the first call, a cold
   * log that does not lead up to the log takes nothing from {@link #take}.
   *
   * @param maxWithLogBytes for this and the log proper together. Detached segments may also use the
   *     room that the log has not filled again
   */
  public void trim(long maxBytes, long maxWithLogBytes, Instant writtenSince) throws IOException {
    synchronized (this) {
      hasRoom = maxBytes > 0;
    }
    for (ColdSegment oldest; (oldest = holding(0)) != null; ) {
      long held = bytes();
      boolean fits =
          held <= maxBytes
              || (isDetached(oldest) && held + logBytes.getAsLong() <= maxWithLogBytes);
      if (fits && (returnedSince(writtenSince) || !isOlder(oldest, writtenSince))) {
        return;
      }
      forget(oldest);
      delete(List.of(oldest));
    }
  }

  private synchronized boolean returnedSince(Instant time) {
    return !returnedAt.isBefore(time);
  }

  private boolean isOlder(ColdSegment segment, Instant time) throws IOException {
    try {
      return Files.getLastModifiedTime(segment.in(folder)).toInstant().isBefore(time);
    } catch (NoSuchFileException e) {
      // It is about to be linked, unless somebody has deleted it.
      return Files.notExists(inLog(segment)) && Files.notExists(segment.in(folder));
    }
  }

  /** Calls back on another thread, with no entries if the first is not held. */
  void read(long from, int maxBytes, Consumer<List<Entry>> done) {
    reader.submit(() -> done.accept(read(from, maxBytes)));
  }

  private List<Entry> read(long from, int maxBytes) throws IOException {
    ColdSegment segment = holding(from);
    if (segment == null || from <= segment.baseIndex()) {
      return List.of();
    }
    try {
      try {
        // In this order, since it is linked here before it is deleted there.
        return segment.read(inLog(segment), from, maxBytes);
      } catch (IOException notThere) {
        return segment.read(segment.in(folder), from, maxBytes);
      }
    } catch (IOException e) {
      // A refusal to open it, as with too many open files, says nothing against the file.
      if (e instanceof NoSuchFileException || !(e instanceof FileSystemException)) {
        giveUp(segment, e);
      }
      return List.of();
    }
  }

  private void link(List<ColdSegment> taken) throws IOException {
    for (ColdSegment segment : taken) {
      try {
        if (Files.notExists(folder)) {
          disk.createFolder(folder);
        }
        Files.createLink(segment.in(folder), inLog(segment));
        disk.syncFolder(folder);
      } catch (IOException e) {
        giveUp(segment, e);
      }
      // It may have been trimmed while there was no file to delete.
      if (!segment.equals(holding(segment.lastIndex()))) {
        delete(List.of(segment));
      }
    }
  }

  /** The syncs come last, since the log's writer waits for each, and one may fail. */
  private void linkDetached(List<ColdSegment> committed) {
    try {
      disk.requireInPlace();
      Files.createDirectories(folder);
      for (ColdSegment segment : committed) {
        Files.createLink(segment.in(folder), inLog(segment));
        hold(segment);
      }
      disk.syncFolder(folder);
      disk.syncFolder(folder.resolveSibling("."));
    } catch (IOException e) {
      LOG.warn("Cannot keep all of the dropped log for the change stream: {}", e.toString());
    }
  }

  /** Earlier segments now end at a gap. */
  private void giveUp(ColdSegment segment, IOException cause) throws IOException {
    if (forget(segment)) {
      LOG.warn(
          "Dropping entries {} to {} of the cold log: {}",
          segment.baseIndex() + 1,
          segment.lastIndex(),
          cause.toString());
      delete(List.of(segment));
    }
  }

  private Path inLog(ColdSegment segment) {
    return SegmentFile.in(logFolder, segment.sequence()).path();
  }

  /** The first segment that ends at this index or later. */
  private synchronized @Nullable ColdSegment holding(long index) {
    Map.Entry<Long, ColdSegment> found = byLastIndex.ceilingEntry(index);
    return found == null ? null : found.getValue();
  }

  private synchronized void hold(ColdSegment segment) {
    byLastIndex.put(segment.lastIndex(), segment);
    bytes += segment.bytes();
  }

  private synchronized boolean isDetached(ColdSegment segment) {
    return segment.lastIndex() <= detachedThrough;
  }

  private synchronized void detachThrough(long index) {
    detachedThrough = Math.max(detachedThrough, index);
  }

  /** Returns whether it was held. */
  private synchronized boolean forget(ColdSegment segment) {
    if (!byLastIndex.remove(segment.lastIndex(), segment)) {
      return false;
    }
    bytes -= segment.bytes();
    detachThrough(segment.lastIndex());
    return true;
  }

  /**
   * Need not be durable: a file that comes back is either still of use, or deleted at the start.
   */
  private void delete(List<ColdSegment> segments) throws IOException {
    for (ColdSegment segment : segments) {
      disk.requireInPlace();
      Files.deleteIfExists(segment.in(folder));
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
