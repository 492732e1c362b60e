package quarry.meta.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.client.Cursor;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.FolderLock;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Makes every change to an archive's folder. Bytes are synced before the manifest names them, and
 * deleted only once it has stopped naming them, so a crash at any step leaves the archive whole.
 * After a failure it must be closed. For one thread; {@link #archive} may be called from any.
 */
final class ArchiveWriter implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  /** Every file is a line in the manifest, which is written each second. */
  private static final long MAX_FILE_BYTES = 4L << 30;

  /** As for a backup, since changes hold every key and inline body too. */
  private static final FileAttribute<?> PRIVATE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  final ArchiveFolder folder;

  /** Writes nothing once the path leads to another folder than the one that was locked. */
  final DurableFiles disk;

  private final FolderLock lock;
  private final LongSupplier monotonicMs;
  private volatile @Nullable Archive archive;

  /** When the manifest was read or last written, by the monotonic clock. */
  private long committedAtMs;

  /** Takes the folder, and changes nothing in an archive that is there. */
  ArchiveWriter(Path path, DurableFiles disk, LongSupplier monotonicMs) throws IOException {
    this.folder = new ArchiveFolder(path);
    if (Files.notExists(path)) {
      disk.createFolder(path);
    }
    // Somebody else's folder is refused before it gets a lock file.
    folder.holdsArchive();
    this.lock =
        FolderLock.tryLock(folder.lock())
            .orElseThrow(() -> new IOException("another archiver is writing " + path));
    this.disk = lock.guard(disk);
    this.monotonicMs = monotonicMs;
    this.committedAtMs = monotonicMs.getAsLong();
    try {
      this.archive = folder.holdsArchive() ? Archive.open(path) : null;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** What is durable, or null if the archive has not been created. */
  @Nullable Archive archive() {
    return archive;
  }

  Archive create(Cursor identity, Point start, ArchiveOptions options) throws IOException {
    Manifest.Builder empty =
        Manifest.newBuilder()
            .setClusterId(identity.clusterId())
            .setHistoryId(identity.historyId())
            .setRetentionMs(ArchiveOptions.DEFAULT_RETENTION.toMillis())
            .setBaseIntervalMs(ArchiveOptions.DEFAULT_BASE_INTERVAL.toMillis())
            .addFiles(emptyFile(start));
    Archive created = new Archive(folder, options.applyTo(empty).build());
    lock.requireInPlace();
    folder.createManifest(created.manifest, disk);
    archive = created;
    committedAtMs = monotonicMs.getAsLong();
    createSubfolders();
    return created;
  }

  /** Clears away what an earlier run left unfinished. */
  Archive resume(ArchiveOptions options) throws IOException {
    // Even if it is unchanged: a killed run may have renamed it without making that durable.
    Archive begun = commit(options.applyTo(edit()));
    createSubfolders();
    folder.deleteLeftovers(begun.manifest, lock);
    return begun;
  }

  private void createSubfolders() throws IOException {
    disk.createFolder(folder.bases());
    disk.createFolder(folder.changes());
  }

  /**
   * Adds the entries that follow the archive's end. A search by time needs times that rise within a
   * file, so an entry of {@code reset-time} is the last of its file.
   */
  void append(ChangePage page) throws IOException {
    List<ChangeEntry> entries = page.getEntriesList();
    long timeMs = current().end().timeMs();
    int from = 0;
    for (int i = 0; i < entries.size(); i++) {
      ChangeEntry entry = entries.get(i);
      if (entry.getTimeMs() < timeMs) {
        ChangePage.Builder part = withEntries(page, from, i + 1).setLastIndex(entry.getIndex());
        part.getCursorBuilder().setIndex(entry.getIndex()).setHash(entry.getHash());
        appendBlock(part.build(), true);
        from = i + 1;
      }
      timeMs = entry.getTimeMs();
    }
    if (from == 0) {
      appendBlock(page, false);
    } else if (page.getLastIndex() != current().end().index()) {
      appendBlock(withEntries(page, from, entries.size()).build(), false);
    }
  }

  private static ChangePage.Builder withEntries(ChangePage page, int from, int to) {
    return page.toBuilder().clearEntries().addAllEntries(page.getEntriesList().subList(from, to));
  }

  private void appendBlock(ChangePage page, boolean endsFile) throws IOException {
    Manifest.Builder manifest = edit();
    ChangeFile.Builder file = manifest.getFilesBuilder(manifest.getFilesCount() - 1);
    Point start = Point.of(file.getEnd());
    Point end = endOf(page, start);
    ByteBuffer block = Block.encode(start.index(), end.timeMs(), page);
    write(folder.pathOf(file.build()), file.getBytes(), block);
    file.setEnd(end.toStored())
        .setBytes(file.getBytes() + block.limit())
        .setChanges(file.getChanges() + countChanges(page));
    if (endsFile || file.getBytes() >= MAX_FILE_BYTES) {
      manifest.addFiles(emptyFile(end));
    }
    commit(manifest);
  }

  private static Point endOf(ChangePage page, Point start) {
    long index = start.index();
    long timeMs = start.timeMs();
    for (ChangeEntry entry : page.getEntriesList()) {
      if (entry.getIndex() <= index) {
        throw new IllegalStateException("entry " + entry.getIndex() + " came after " + index);
      }
      index = entry.getIndex();
      timeMs = entry.getTimeMs();
    }
    if (page.getLastIndex() < Math.max(index, start.index() + 1)) {
      throw new IllegalStateException("a page ends at " + page.getLastIndex() + ", after " + index);
    }
    return new Point(page.getLastIndex(), page.getCursor().getHash(), timeMs);
  }

  private void write(Path path, long durableBytes, ByteBuffer block) throws IOException {
    lock.requireInPlace();
    if (durableBytes > 0 && Files.size(path) < durableBytes) {
      throw new IOException(path + " is damaged: it is shorter than the manifest says");
    }
    try (FileChannel channel = FileChannel.open(path, Set.of(CREATE, WRITE), PRIVATE)) {
      lock.requireInPlace();
      // Anything beyond is from a run that ended before the manifest named it.
      channel.truncate(durableBytes).position(durableBytes);
      while (block.hasRemaining()) {
        channel.write(block);
      }
      disk.sync(path, channel);
    }
    if (durableBytes == 0) {
      disk.syncFolder(folder.changes());
    }
  }

  /** Records that the entries up to a point are lost, and goes on from there. */
  Gap skipTo(Point point) throws IOException {
    Gap gap = new Gap(current().end(), point);
    if (point.index() <= gap.from().index()) {
      throw new IllegalStateException("a gap cannot go " + gap);
    }
    commit(edit().addFiles(emptyFile(point)));
    return gap;
  }

  /** Takes in {@link ArchiveFolder#nextBase}, once the changes have reached it. */
  void addBase(BaseFile base) throws IOException {
    lock.requireInPlace();
    disk.rename(folder.nextBase(), folder.pathOf(base));
    long steadyMs = steadyMs(monotonicMs.getAsLong());
    Manifest.Builder manifest = edit().addBases(base.toBuilder().setAddedAtSteadyMs(steadyMs));
    // Retention deletes whole files.
    if (current().files().getLast().getBytes() > 0) {
      manifest.addFiles(emptyFile(current().end()));
    }
    commit(manifest);
  }

  /** Deletes what is not needed to give the moments within the retention. */
  void deleteExpired(long nowMs) throws IOException {
    List<Point> bases = current().bases();
    int oldest = Retention.oldestBaseNeeded(current(), nowMs);
    if (oldest < 0) {
      return;
    }
    Manifest.Builder manifest = edit();
    for (int i = 0; i < oldest; i++) {
      manifest.removeBases(0);
    }
    while (manifest.getFilesCount() > 1
        && manifest.getFiles(1).getStart().getIndex() <= bases.get(oldest).index()) {
      manifest.removeFiles(0);
    }
    if (oldest > 0 || manifest.getFilesCount() < current().files().size()) {
      LOG.info("Deleting the history before {}, which is past the retention", bases.get(oldest));
      folder.deleteLeftovers(commit(manifest).manifest, lock);
    }
  }

  static long countChanges(ChangePage page) {
    return page.getEntriesList().stream().mapToLong(ChangeEntry::getChangesCount).sum();
  }

  private static ChangeFile emptyFile(Point at) {
    return ChangeFile.newBuilder().setStart(at.toStored()).setEnd(at.toStored()).build();
  }

  Archive current() {
    return Objects.requireNonNull(archive);
  }

  private Manifest.Builder edit() {
    return current().manifest.toBuilder();
  }

  private Archive commit(Manifest.Builder next) throws IOException {
    long nowMs = monotonicMs.getAsLong();
    Archive committed = new Archive(folder, next.setSteadyMs(steadyMs(nowMs)).build());
    lock.requireInPlace();
    folder.writeManifest(committed.manifest, disk);
    archive = committed;
    committedAtMs = nowMs;
    return committed;
  }

  private long steadyMs(long nowMs) {
    return Retention.steadyMs(current()) + nowMs - committedAtMs;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
