package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.files.Presence;

/** Keeps what is found damaged for an operator, who may have no other copy of it. */
public final class DamagedParts {
  /** Within a data folder. */
  public static final String FOLDER = "damaged";

  /** Within {@link #FOLDER}. */
  public static final String CONVERSION = "conversion";

  private static final Logger LOG = LoggerFactory.getLogger(DamagedParts.class);

  private DamagedParts() {}

  /**
   * Durably moves a part to its place in {@link #FOLDER}. An earlier part there may be the last
   * copy of what it holds, so it stays, under a number. Of earlier stores, which would fill the
   * disk, only the largest does.
   */
  public static void setAside(Disk disk, Path part, Path aside, DamagedDataException cause)
      throws IOException {
    LOG.error(
        "Damaged data: {}. Moving {} to {}; this node will copy what it lacks from its peers.",
        cause.getMessage(),
        part,
        aside);
    keep(disk, part, aside);
  }

  /** As {@link #setAside}, and logs nothing. */
  public static void keep(Disk disk, Path part, Path aside) throws IOException {
    disk.createFolder(Objects.requireNonNull(aside.getParent()));
    if (Presence.exists(aside)) {
      keepEarlier(disk, aside);
    }
    disk.rename(part, aside);
  }

  private static void keepEarlier(Disk disk, Path aside) throws IOException {
    int number = 1;
    if (aside.endsWith(DataFolder.LOG) || aside.endsWith(DataFolder.VOTER)) {
      while (Presence.exists(numbered(aside, number))) {
        number++;
      }
    } else if (bytesIn(aside) > bytesIn(numbered(aside, number))) {
      Disk.deleteTree(disk.held(numbered(aside, number)));
    } else {
      Disk.deleteTree(disk.held(aside));
      return;
    }
    disk.rename(aside, numbered(aside, number));
  }

  private static Path numbered(Path aside, int number) {
    return aside.resolveSibling(aside.getFileName() + "." + number);
  }

  private static long bytesIn(Path path) throws IOException {
    if (!Presence.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      return Presence.exists(path) ? Files.size(path) : 0;
    }
    long bytes = 0;
    for (Path child : Disk.list(path)) {
      bytes += bytesIn(child);
    }
    return bytes;
  }
}
