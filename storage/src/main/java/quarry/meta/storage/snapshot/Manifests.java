package quarry.meta.storage.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import quarry.meta.consensus.wire.SnapshotFile;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;

/** Describes and checks the files of a checkpoint. */
public final class Manifests {
  private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final int READ_BYTES = 256 << 10;

  private Manifests() {}

  /** Reads every file of a folder. */
  public static List<SnapshotFile> describe(Path folder) throws IOException {
    List<SnapshotFile> files = new ArrayList<>();
    for (Path file : Disk.list(folder)) {
      files.add(
          SnapshotFile.newBuilder()
              .setName(file.getFileName().toString())
              .setSize(Files.size(file))
              .setChecksum(checksum(file))
              .build());
    }
    return files;
  }

  /** Whether a file has the described size and checksum. */
  public static boolean matches(Path file, SnapshotFile description) throws IOException {
    return Files.isRegularFile(file)
        && Files.size(file) == description.getSize()
        && checksum(file) == description.getChecksum();
  }

  /** Refuses names that could lead out of a folder, or overwrite one another. */
  public static void requirePlain(List<SnapshotFile> files) throws DamagedDataException {
    Set<String> names = new HashSet<>();
    for (SnapshotFile file : files) {
      if (!PLAIN_NAME.matcher(file.getName()).matches()
          || !names.add(file.getName())
          || file.getSize() < 0) {
        throw new DamagedDataException("a manifest has a bad file name or size");
      }
    }
  }

  /** Two CRCs with different polynomials: 64 bits, both computed by the processor. */
  private static long checksum(Path file) throws IOException {
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        high.update(buffer.array(), 0, buffer.position());
        low.update(buffer.array(), 0, buffer.position());
      }
    }
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
