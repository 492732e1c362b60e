package quarry.meta.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import quarry.meta.files.Presence;
import quarry.meta.listenerstore.io.DirectRead;
import quarry.meta.storage.checkpoint.StateFolder;

/**
 * Tells a bad sector, which is damage, from a disk that fails for a while, which is not. A place
 * counts only if it fails again and again, between writes and reads that reach the device.
 */
public final class BadSectors {
  private static final String PROBE = "quarry-meta.probe";
  private static final int TRIES = 4;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** With wide faults in more, a whole region of the device is away, and may return. */
  private static final int MAX_FILES = 3;

  /** RocksDB's notes for people, which it never reads. */
  private static final Pattern TEXT_LOG = Pattern.compile("LOG(\\.old\\.\\d+)?");

  /** What is set aside as one, and its name among the {@link DamagedParts}. */
  private record Part(Path path, String name) {}

  /** A piece that cannot be read. It is wide unless those before and after it can. */
  private record Place(Part part, Path file, long offset, boolean isWide) {}

  private final Disk machine;
  private final DataFolder folder;
  private final BooleanSupplier stopping;
  private final List<Place> found = new ArrayList<>();

  private BadSectors(Disk machine, DataFolder folder, BooleanSupplier stopping) {
    this.machine = machine;
    this.folder = folder;
    this.stopping = stopping;
  }

  /** Reads a closed folder whole, and sets aside each part that has a bad sector. */
  public static void setAside(StorageOptions options, BooleanSupplier stopping) throws IOException {
    setAside(options, stopping, new Disk(), PAUSE);
  }

  static void setAside(StorageOptions options, BooleanSupplier stopping, Disk disk, Duration pause)
      throws IOException {
    try (DataFolder folder = new DataFolder(disk, options)) {
      BadSectors search = new BadSectors(disk, folder, stopping);
      if (search.find() && search.confirm(pause)) {
        for (Place place : search.found) {
          search.moveAside(place);
        }
      }
    }
  }

  private boolean find() throws IOException {
    if (!deviceWorks()) {
      return false;
    }
    scan(part(DataFolder.IDENTITY));
    // Without an identity, the next opening sets every part aside. So the others count here too.
    if (found.isEmpty()) {
      folder.claim();
    }
    Part state = part(DataFolder.STATE);
    scanFile(state, StateFolder.pointerIn(state.path()));
    if (found.isEmpty() && Presence.exists(state.path())) {
      scan(state, StateFolder.namedIn(state.path()));
    } else {
      for (Path store : StateFolder.storesIn(state.path())) {
        scan(state, store);
      }
    }
    for (Path conversion : StateFolder.conversionsIn(state.path())) {
      for (Path child : Disk.list(conversion)) {
        scan(new Part(conversion, DamagedParts.CONVERSION), child);
      }
    }
    scan(part(DataFolder.VOTER));
    scan(part(DataFolder.LOG));
    return !found.isEmpty() && !isRegionAway();
  }

  private Part part(String name) {
    return new Part(folder.path(name), name);
  }

  private boolean isRegionAway() {
    return found.stream().filter(Place::isWide).count() > MAX_FILES;
  }

  private void scan(Part part) throws IOException {
    scan(part, part.path());
  }

  /** Reads a file, or the files of one folder. */
  private void scan(Part part, Path path) throws IOException {
    for (Path file : Presence.isDirectory(path) ? Disk.list(path) : List.of(path)) {
      scanFile(part, file);
    }
  }

  private void scanFile(Part part, Path file) throws IOException {
    if (!isRegionAway()
        && !TEXT_LOG.matcher(String.valueOf(file.getFileName())).matches()
        && Presence.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      long offset = firstUnreadable(file);
      if (offset >= 0) {
        long next = offset + DirectRead.PIECE_BYTES;
        boolean isWide =
            offset == 0 || next >= Files.size(file) || !machine.canReadPiece(file, next);
        found.add(new Place(part, file, offset, isWide));
      }
    }
  }

  private void moveAside(Place place) throws IOException {
    if (Presence.exists(place.part().path())) {
      folder.setAside(
          place.part().path(),
          place.part().name(),
          new DamagedDataException(place.file() + " cannot be read at byte " + place.offset()));
    }
  }

  private boolean confirm(Duration pause) throws IOException {
    for (int tries = 1; tries < TRIES; tries++) {
      LockSupport.parkNanos(pause.toNanos());
      for (Place place : found) {
        if (!deviceWorks() || machine.canReadPiece(place.file(), place.offset())) {
          return false;
        }
      }
    }
    return deviceWorks();
  }

  /** Returns -1 if all can be read. A file that cannot be opened says nothing of its sectors. */
  private long firstUnreadable(Path file) throws IOException {
    long size = Files.size(file);
    for (long at = 0; at < size && !stopping.getAsBoolean(); at += DirectRead.PIECE_BYTES) {
      if (!machine.canReadPiece(file, at)) {
        return at;
      }
    }
    return -1;
  }

  private boolean deviceWorks() throws IOException {
    byte[] bytes = new byte[4096];
    ThreadLocalRandom.current().nextBytes(bytes);
    Path probe = folder.path(PROBE);
    try {
      folder.disk().syncFile(Files.write(probe, bytes));
      return machine.isStored(probe, ByteBuffer.wrap(bytes));
    } finally {
      Files.deleteIfExists(probe);
    }
  }
}
