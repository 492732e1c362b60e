package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.files.DurableFiles;

/** The names of an archive's files, and the format of its manifest. */
record ArchiveFolder(Path path) {
  /** "QMAM". */
  private static final int MAGIC = 0x514d414d;

  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** What a folder may hold before it has a manifest. The last is in any new ext4 volume. */
  private static final Set<String> BEFORE_MANIFEST = Set.of("lock", "manifest.next", "lost+found");

  Path lock() {
    return path.resolve("lock");
  }

  Path manifest() {
    return path.resolve("manifest");
  }

  Path bases() {
    return path.resolve("bases");
  }

  Path changes() {
    return path.resolve("changes");
  }

  /** A base has this name until the changes have reached its index. */
  Path nextBase() {
    return bases().resolve("next.backup");
  }

  Path pathOf(BaseFile base) {
    return bases().resolve(numbered(base.getAt().getIndex(), "backup"));
  }

  Path pathOf(ChangeFile file) {
    return changes().resolve(numbered(file.getStart().getIndex(), "changes"));
  }

  private static String numbered(long index, String kind) {
    return String.format(Locale.ROOT, "%020d.%s", index, kind);
  }

  /** Without its manifest, an archive's files would be taken for leftovers. */
  void requireArchiveOrEmpty() throws IOException {
    List<Path> files = list(path);
    if (!files.contains(manifest())
        && !files.stream().map(ArchiveFolder::nameOf).allMatch(BEFORE_MANIFEST::contains)) {
      throw new IOException(path + " is not empty, and has no archive's manifest");
    }
  }

  Manifest readManifest() throws IOException {
    if (!Files.isRegularFile(manifest())) {
      // Reports a folder that is missing or may not be read as such.
      list(path);
      throw new IOException(path + " is not an archive: it has no manifest");
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest()));
    int end = bytes.limit() - Integer.BYTES;
    if (end < HEADER_BYTES
        || bytes.getInt(0) != MAGIC
        || bytes.getInt(end) != Block.checksum(bytes.slice(0, end))) {
      throw new IOException(manifest() + " is damaged: it fails its checksum");
    }
    if (bytes.getInt(Integer.BYTES) != VERSION) {
      throw new IOException(
          "%s has format version %d, but this release reads only version %d"
              .formatted(path, bytes.getInt(Integer.BYTES), VERSION));
    }
    return Manifest.parseFrom(bytes.slice(HEADER_BYTES, end - HEADER_BYTES));
  }

  /** The one step by which anything joins or leaves the archive. */
  void writeManifest(Manifest manifest, DurableFiles disk) throws IOException {
    ByteString body = manifest.toByteString();
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + body.size() + Integer.BYTES);
    body.copyTo(bytes.putInt(MAGIC).putInt(VERSION));
    bytes.putInt(Block.checksum(bytes.slice(0, bytes.position())));
    disk.replace(
        manifest(),
        path.resolve("manifest.next"),
        out -> {
          out.write(bytes.array());
          return manifest;
        });
  }

  /** Deletes the numbered files that a durable manifest does not name. */
  void deleteLeftovers(Manifest manifest) throws IOException {
    Set<Path> named = new HashSet<>();
    manifest.getBasesList().forEach(base -> named.add(pathOf(base)));
    manifest.getFilesList().forEach(file -> named.add(pathOf(file)));
    for (Path folder : List.of(bases(), changes())) {
      for (Path file : list(folder)) {
        if (nameOf(file).matches("[0-9]{20}\\.(backup|changes)") && !named.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    } catch (NotDirectoryException e) {
      throw new IOException(folder + " is a file, and an archive is a folder", e);
    }
  }
}
