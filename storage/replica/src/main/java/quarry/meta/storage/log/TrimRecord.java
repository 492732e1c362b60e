package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.file.Path;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.Trimmed;

/**
 * How far the node itself has dropped its log, stored before the segments go. It tells a trimmed
 * log from one whose first files have gone missing, even when the store is damaged or behind.
 */
final class TrimRecord {
  private static final String NAME = "trimmed";
  private static final StoredFile<Trimmed> FORMAT = new StoredFile<>("QTRM", Trimmed.parser());

  private TrimRecord() {}

  static void write(Disk disk, Path folder, long index) throws IOException {
    FORMAT.write(disk, folder.resolve(NAME), Trimmed.newBuilder().setIndex(index).build());
  }

  /** A missing or damaged record excuses nothing. */
  static long read(Path folder) throws IOException {
    try {
      return FORMAT.read(folder.resolve(NAME)).getIndex();
    } catch (DamagedDataException e) {
      return 0;
    }
  }
}
