package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps what is found damaged for an operator, who may have no other copy of it. */
public final class DamagedParts {
  /** Within a data folder. */
  public static final String FOLDER = "damaged";

  private static final Logger LOG = LoggerFactory.getLogger(DamagedParts.class);

  private DamagedParts() {}

  /** Durably moves a part to its place in {@link #FOLDER}, over any earlier part of its kind. */
  public static void setAside(Disk disk, Path part, Path aside, DamagedDataException cause)
      throws IOException {
    LOG.error(
        "Damaged data: {}. Moving {} to {}; this node will copy what it lacks from its peers.",
        cause.getMessage(),
        part,
        aside);
    disk.createFolder(Objects.requireNonNull(aside.getParent()));
    Disk.deleteTree(aside);
    disk.rename(part, aside);
  }
}
