package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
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
 * The segments that the log has dropped, kept for readers of the change stream. They always lead up
 * to the log's base without a gap. Replicas never read them, a start does not check them, and the
 * heap holds nothing for their entries. Nothing depends on them either: after any fault they are
 * dropped, and the node goes on. Thread-safe, and no lock is held while waiting for the disk.
 */
public final class ColdLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ColdLog.class);

  private final Disk disk;
  private final Path logFolder;
  private final Path folder;
  private final IntSupplier formatLevel;

  /** Not the log's own reader, so that a long backlog here does not hold up a replica. */
  private final DiskWorker reader;

  // Guarded by this.
  private final NavigableMap<Long, ColdSegment> byLastIndex = new TreeMap<>();
  private long bytes;
  private boolean hasRoom;

  /** Keeps the segments that lead up to the log's base, and deletes any others. */
  ColdLog(Path logFolder, Position logBase, FileLog.Host host) throws IOException {
    this.disk = host.disk();
    this.logFolder = logFolder;
    this.folder = folderOf(logFolder);
    this.formatLevel = host.formatLevel();
    this.reader = new DiskWorker("log-cold", host.disk(), host.onFailure());
    List<Path> files = Presence.isDirectory(folder) ? Disk.list(folder) : List.of();
    for (Path file : files.reversed()) {
      ColdSegment segment = ColdSegment.named(file);
      if (segment != null && joins(segment, logBase)) {
        hold(segment);
      } else if (segment != null) {
        Files.delete(file);
      }
    }
  }

  private synchronized boolean joins(ColdSegment segment, Position logBase) {
    return segment.lastIndex() == baseIndex(logBase.getIndex())
        && (!byLastIndex.isEmpty() || segment.lastHash() == logBase.getHash());
  }

  /** Beside the log's folder, so that it is not set aside with a damaged log. */
  public static Path folderOf(Path logFolder) {
    return logFolder.resolveSibling(logFolder.getFileName() + "-cold");
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** The index just before its first entry, or else the log's own. */
  synchronized long baseIndex(long logBaseIndex) {
    return byLastIndex.isEmpty() ? logBaseIndex : byLastIndex.firstEntry().getValue().baseIndex();
  }

  /**
   * Takes the segments that the log has just dropped. They can be read at once.
   *
   * @return must run before their files leave the log's folder
   */
  synchronized DiskWorker.Job take(List<Segment> dropped) {
    if (byLastIndex.isEmpty() && (!hasRoom || formatLevel.getAsInt() < FormatLevel.SECOND)) {
      return () -> {};
    }
    List<ColdSegment> taken =
        dropped.stream().filter(segment -> segment.count() > 0).map(ColdSegment::of).toList();
    taken.forEach(this::hold);
    return () -> link(taken);
  }

  /** Forgets everything, since the log starts afresh. The result deletes the files. */
  DiskWorker.Job clear() {
    List<ColdSegment> all = forgetThrough(Long.MAX_VALUE);
    return () -> delete(all);
  }

  /**
   * Deletes the oldest segments until the rest fit, and none was last written before a time. Waits
   * for the disk. Until the first call, an empty cold log takes nothing.
   */
  public void trim(long maxBytes, Instant writtenSince) throws IOException {
    synchronized (this) {
      hasRoom = maxBytes > 0;
    }
    for (ColdSegment oldest; (oldest = holding(0)) != null; ) {
      if (bytes() <= maxBytes && !isOlder(oldest, writtenSince)) {
        return;
      }
      delete(forgetThrough(oldest.lastIndex()));
    }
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

  /** Earlier segments would end at a gap. */
  private void giveUp(ColdSegment segment, IOException cause) throws IOException {
    List<ColdSegment> lost = forgetThrough(segment.lastIndex());
    if (!lost.isEmpty()) {
      LOG.warn("Dropping the cold log up to index {}: {}", segment.lastIndex(), cause.toString());
      delete(lost);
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

  private synchronized List<ColdSegment> forgetThrough(long index) {
    Map<Long, ColdSegment> older = byLastIndex.headMap(index, true);
    List<ColdSegment> forgotten = new ArrayList<>(older.values());
    older.clear();
    bytes -= forgotten.stream().mapToLong(ColdSegment::bytes).sum();
    return forgotten;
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
