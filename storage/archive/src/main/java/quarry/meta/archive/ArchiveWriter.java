package quarry.meta.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.client.Cursor;
import quarry.meta.files.DurableFiles;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Makes every change to an archive's folder. Bytes are synced before the manifest names them, and
 * deleted only once it has stopped naming them, so a crash at any step leaves the archive whole.
 * After a failure it must be closed. For one thread; {@link #archive} may be called from any.
 */
final class ArchiveWriter implements Closeable {
  /** Every file is a line in the manifest, which is written each second. */
  private static final long MAX_FILE_BYTES = 4L << 30;

  /** As for a backup, since changes hold every key and inline body too. */
  private static final FileAttribute<?> PRIVATE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  final ArchiveFolder folder;
  private final DurableFiles disk;
  private final FileChannel lock;
  private volatile @Nullable Archive archive;

  /** Takes the folder, and changes nothing in an archive that is there. */
  ArchiveWriter(Path path, DurableFiles disk) throws IOException {
    this.folder = new ArchiveFolder(path);
    this.disk = disk;
    if (Files.notExists(path)) {
      disk.createFolder(path);
    }
    folder.requireArchiveOrEmpty();
    this.lock = FileChannel.open(folder.lock(), CREATE, WRITE);
    try {
      if (!tryLock()) {
        throw new IOException("another archiver is writing " + path);
      }
      this.archive = Files.exists(folder.manifest()) ? Archive.open(path) : null;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException inThisProcess) {
      return false;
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
    return begin(options.applyTo(empty));
  }

  /** Clears away what an earlier run left unfinished. */
  Archive resume(ArchiveOptions options) throws IOException {
    return begin(options.applyTo(edit()));
  }

  private Archive begin(Manifest.Builder manifest) throws IOException {
    // Even if it is unchanged: a killed run may have renamed it without making that durable.
    Archive begun = commit(manifest);
    disk.createFolder(folder.bases());
    disk.createFolder(folder.changes());
    folder.deleteLeftovers(begun.manifest);
    return begun;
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
    if (durableBytes > 0 && Files.size(path) < durableBytes) {
      throw new IOException(path + " is damaged: it is shorter than the manifest says");
    }
    try (FileChannel channel = FileChannel.open(path, Set.of(CREATE, WRITE), PRIVATE)) {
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
    disk.rename(folder.nextBase(), folder.pathOf(base));
    Manifest.Builder manifest = edit().addBases(base);
    // Retention deletes whole files.
    if (current().files().getLast().getBytes() > 0) {
      manifest.addFiles(emptyFile(current().end()));
    }
    commit(manifest);
  }

  /** Deletes what is not needed to give the namespace at this time or later. */
  void deleteBefore(long timeMs) throws IOException {
    List<Point> bases = current().bases();
    int oldest = bases.size() - 1;
    while (oldest >= 0 && bases.get(oldest).timeMs() > timeMs) {
      oldest--;
    }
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
      folder.deleteLeftovers(commit(manifest).manifest);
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
    Archive committed = new Archive(folder, next.build());
    folder.writeManifest(committed.manifest, disk);
    archive = committed;
    return committed;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
