package quarry.meta.archive;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.FolderLock;
import quarry.meta.files.Presence;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Writes blocks so that no byte of a numbered file ever changes: a copy may have it already, even
 * if the manifest never named it, or a power cut took it. So a file grows only in the run that made
 * it, and gets its name only with a whole first block, which a later run repeats. For one thread.
 */
final class BlockWriter {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  /** Every file is a line in the manifest, which is written each second. */
  static final long MAX_FILE_BYTES = 4L << 30;

  /** As for a backup, since changes hold every key and inline body too. */
  private static final FileAttribute<?> PRIVATE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  /** A block, and the page that it holds. */
  record Encoded(ChangePage page, ByteBuffer bytes) {
    static Encoded of(ChangePage page, Point start) {
      return new Encoded(
          page, Block.encode(start.index(), Pages.endOf(page, start).timeMs(), page));
    }
  }

  private final ArchiveFolder folder;
  private final DurableFiles disk;
  private final FolderLock lock;
  private final Set<Path> made = new HashSet<>();

  BlockWriter(ArchiveFolder folder, DurableFiles disk, FolderLock lock) {
    this.folder = folder;
    this.disk = disk;
    this.lock = lock;
  }

  /** Throws if it has lost any block that it had. */
  void requireWhole(ChangeFile file) throws IOException {
    Path path = folder.pathOf(file);
    lock.requireInPlace();
    if (file.getBytes() > 0 && Files.size(path) < file.getBytes()) {
      throw new IOException(path + " is damaged: it is shorter than the manifest says");
    }
  }

  /** Whether it takes another block. */
  boolean canGrow(ChangeFile file) throws IOException {
    Path path = folder.pathOf(file);
    lock.requireInPlace();
    return file.getBytes() == 0
        || (made.contains(path)
            && file.getBytes() < MAX_FILE_BYTES
            && Presence.exists(path)
            && Files.size(path) == file.getBytes());
  }

  /** The first block that an earlier run gave a file, if the manifest does not name it yet. */
  Optional<Encoded> unnamedFirstBlock(ChangeFile file) throws IOException {
    Path path = folder.pathOf(file);
    if (file.getBytes() > 0 || !Presence.exists(path)) {
      return Optional.empty();
    }
    try (BlockReader blocks =
        new BlockReader(folder, file.toBuilder().setBytes(Files.size(path)).build())) {
      Block block = blocks.next();
      return block == null ? Optional.empty() : Optional.of(blocks.readEncoded(block));
    } catch (IOException damaged) {
      LOG.warn("Writing it anew, so send all of it to any copy: {}", damaged.getMessage());
      return Optional.empty();
    }
  }

  /** Names again a first block whose name a power cut took, or deletes one that is not whole. */
  void recoverFirstBlock(List<ChangeFile> files) throws IOException {
    Path next = folder.nextChanges();
    if (!Presence.exists(next)) {
      return;
    }
    OptionalLong after = indexBefore(Files.readAllBytes(next));
    lock.requireInPlace();
    for (ChangeFile file : files) {
      Path path = folder.changesAfter(file.getEnd());
      if (after.equals(OptionalLong.of(file.getEnd().getIndex())) && !Presence.exists(path)) {
        disk.syncFile(next);
        disk.rename(next, path);
        return;
      }
    }
    Files.delete(next);
  }

  /** Empty unless the bytes are one whole block. */
  private static OptionalLong indexBefore(byte[] bytes) {
    if (bytes.length < Block.HEADER_BYTES) {
      return OptionalLong.empty();
    }
    try {
      Block block = Block.parseHeader(ByteBuffer.wrap(bytes));
      block.decode(Arrays.copyOfRange(bytes, Block.HEADER_BYTES, bytes.length));
      return OptionalLong.of(block.afterIndex());
    } catch (IOException torn) {
      return OptionalLong.empty();
    }
  }

  /** Adds a block, durably, to a file that {@link #canGrow}. */
  void write(ChangeFile file, ByteBuffer block) throws IOException {
    Path path = folder.pathOf(file);
    if (file.getBytes() > 0) {
      write(path, Set.of(APPEND), block);
      return;
    }
    Files.deleteIfExists(folder.nextChanges());
    try {
      write(folder.nextChanges(), Set.of(CREATE_NEW, WRITE), block);
    } catch (IOException e) {
      // After a failed sync it reads as whole, though the disk may lack it.
      lock.requireInPlace();
      Files.deleteIfExists(folder.nextChanges());
      throw e;
    }
    // A copy may see the new name before it is durable, so the block must last under the old one.
    disk.syncFolder(folder.changes());
    disk.rename(folder.nextChanges(), path);
    made.add(path);
  }

  private void write(Path path, Set<OpenOption> how, ByteBuffer block) throws IOException {
    try (FileChannel channel = FileChannel.open(path, how, PRIVATE)) {
      lock.requireInPlace();
      while (block.hasRemaining()) {
        channel.write(block);
      }
      disk.sync(path, channel);
    }
  }
}
