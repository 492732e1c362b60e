package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.codec.digest.DigestUtils;
import quarry.meta.backup.Branch;
import quarry.meta.client.Cursor;
import quarry.meta.client.Session;
import quarry.meta.files.Presence;
import quarry.meta.files.WholeFile;

/**
 * How far an import has come. It proves nothing about the rows before this position, since anyone
 * may have deleted or replaced them. A later run checks them, as {@link EarlierRun} says.
 *
 * @param version of the file's format
 * @param rows how many rows of the {@link SortedInput} are done
 * @param waiting the keys among those that are still held back; see {@link EarlierRun}
 * @param firstIndex the log's index before the import's first run; 0 in {@link #START}
 * @param cursor the token of a place in the log that covers those rows; empty in {@link #START}
 */
record ResumePoint(
    int version,
    long rows,
    Map<String, Map<String, Long>> waiting,
    long firstIndex,
    String cursor) {
  /** Earlier versions have other fields, so they are not resumed. */
  private static final int VERSION = 7;

  static final ResumePoint START = new ResumePoint(VERSION, 0, Map.of(), 0, "");

  /**
   * The name covers everything that gives a position its meaning, so a changed file starts afresh.
   * So does a cluster that was restored, and may have lost the rows that were done.
   */
  static Path fileFor(Path folder, String history, List<Input> inputs, ImportOptions options)
      throws IOException {
    StringBuilder job = new StringBuilder(history).append(options.reading());
    for (Input input : inputs) {
      Path file = input.file();
      job.append(
          List.of(
              file.toRealPath(),
              Files.size(file),
              Files.getLastModifiedTime(file),
              input.schema()));
    }
    return folder.resolve(
        "quarry-import-" + DigestUtils.sha256Hex(job.toString()).substring(0, 16) + ".json");
  }

  /** Reads the file. If it is missing or unusable, starting again is slower but just as right. */
  static ResumePoint read(Path file) throws IOException {
    try {
      ResumePoint saved =
          Presence.exists(file) ? JsonRows.JSON.readValue(file.toFile(), ResumePoint.class) : START;
      return saved != null
              && saved.version == VERSION
              && saved.waiting != null
              && saved.cursor != null
          ? saved
          : START;
    } catch (JsonProcessingException damaged) {
      return START;
    }
  }

  /** Whether the cluster can show that it has not gone back to old disks, and lost the rows. */
  boolean holdsIn(Session session) {
    try {
      return Branch.of(Cursor.parse(cursor), session) == Branch.SAME;
    } catch (IllegalArgumentException damaged) {
      return false;
    }
  }

  ResumePoint advancedTo(long newRows, Map<String, Map<String, Long>> nowWaiting, Session writer) {
    return new ResumePoint(VERSION, newRows, nowWaiting, firstIndex, Branch.mark(writer).token());
  }

  static ResumePoint startIn(Session session) {
    long firstIndex = session.readIndex();
    return new ResumePoint(VERSION, 0, Map.of(), firstIndex, Branch.mark(session).token());
  }

  void write(Path file) throws IOException {
    WholeFile.ORDINARY.writeText(file, JsonRows.JSON.writeValueAsString(this) + "\n");
  }
}
