package quarry.meta.storage.state;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.ReplacedLog;

/**
 * A log's own note that it was begun in place of a lost one. The voter file records the loss too,
 * but an earlier copy of that file would make the new log pass for the one that it made promises
 * about.
 */
public final class ReplacedLogNote {
  private static final String NAME = "replaced";
  private static final StoredFile<ReplacedLog> FORMAT =
      new StoredFile<>("QRPL", ReplacedLog.parser());

  private ReplacedLogNote() {}

  /** Takes the counter of the voter file that records the loss. */
  public static void write(Disk disk, Path logFolder, long voterCounter) throws IOException {
    FORMAT.write(
        disk,
        logFolder.resolve(NAME),
        ReplacedLog.newBuilder().setVoterCounter(voterCounter).build());
  }

  /** The counter, or 0 if the note is missing or damaged. */
  static long read(Path logFolder) throws IOException {
    try {
      return FORMAT.read(logFolder.resolve(NAME)).getVoterCounter();
    } catch (DamagedDataException e) {
      return 0;
    }
  }

  public static void delete(Disk disk, Path logFolder) throws IOException {
    if (Files.deleteIfExists(disk.held(logFolder.resolve(NAME)))) {
      disk.syncFolder(logFolder);
    }
  }
}
