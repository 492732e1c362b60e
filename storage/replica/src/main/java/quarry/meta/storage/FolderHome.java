package quarry.meta.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.storage.format.Home;

/**
 * Tells a copy of a voter's folder from its original. The same files at another site have been
 * moved, as with a pod's volume, and other files at the same site have replaced the original. Only
 * other files at another site leave an original that could still run.
 */
public final class FolderHome {
  private static final Logger LOG = LoggerFactory.getLogger(FolderHome.class);
  private static final String FILE = "quarry-meta.home";
  private static final StoredFile<Home> FORMAT = new StoredFile<>("QHOM", Home.parser());

  private final Disk disk;
  private final Path file;
  private final Home present;
  private final @Nullable Home recorded;

  FolderHome(DataFolder folder, String machine) throws IOException {
    Path lock = folder.path(DataFolder.LOCK);
    String files =
        Files.getAttribute(lock, "unix:ino") + " " + Files.getAttribute(lock, "creationTime");
    this.disk = folder.disk();
    this.file = folder.path(FILE);
    this.present = Home.newBuilder().setSite(hash(machine + file)).setFiles(hash(files)).build();
    this.recorded = read(file);
  }

  /** Lets a folder start wherever it is now. */
  public static void forget(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(FILE));
  }

  public boolean isCopy() {
    return recorded != null
        && recorded.getSite() != present.getSite()
        && recorded.getFiles() != present.getFiles();
  }

  /** Makes this folder the original. A voter whose disk is full must start all the same. */
  public void record() {
    if (!present.equals(recorded)) {
      try {
        FORMAT.write(disk, file, present);
      } catch (IOException e) {
        LOG.warn("Cannot write {}, and will try again at the next start: {}", file, e.toString());
      }
    }
  }

  private static @Nullable Home read(Path file) {
    try {
      return FORMAT.read(file);
    } catch (DamagedDataException e) {
      return null;
    } catch (IOException e) {
      LOG.warn("Cannot read {}, and will replace it: {}", file, e.toString());
      return null;
    }
  }

  private static long hash(String text) {
    return Hashing.xxh3_64().hashCharsToLong(text);
  }
}
