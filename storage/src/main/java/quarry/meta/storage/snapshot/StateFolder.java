package quarry.meta.storage.snapshot;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.LivePointer;

/**
 * Holds numbered RocksDB folders, and the one durable pointer that says which is live. Whatever the
 * pointer does not name is rubbish at start, except a download that can be resumed. Thread-safe.
 */
public final class StateFolder {
  private static final StoredFile<LivePointer> POINTER =
      new StoredFile<>("QPTR", LivePointer.parser());
  private static final String POINTER_NAME = "live";

  private final Disk disk;
  private final Path root;
  private long generation;

  /** Sets up a folder, and returns the path at which the first RocksDB folder must be made. */
  public static Path create(Disk disk, Path root) throws IOException {
    disk.createFolder(root);
    POINTER.write(
        disk, root.resolve(POINTER_NAME), LivePointer.newBuilder().setGeneration(1).build());
    return store(root, 1);
  }

  /** Returns the live folder of a node that is not running, even a condemned one. Only reads. */
  public static Path liveIn(Path root) throws IOException {
    return store(root, POINTER.read(root.resolve(POINTER_NAME)).getGeneration());
  }

  public StateFolder(Disk disk, Path root) throws IOException {
    this.disk = disk;
    this.root = root;
    LivePointer pointer = POINTER.read(root.resolve(POINTER_NAME));
    if (!pointer.getDamage().isEmpty()) {
      throw new DamagedDataException(pointer.getDamage());
    }
    this.generation = pointer.getGeneration();
    if (!Files.isDirectory(live())) {
      throw new DamagedDataException(live() + " is missing");
    }
    // The process may have died between the pointer's rename and its sync.
    disk.syncFolder(root);
    deleteRubbish();
  }

  public synchronized Path live() {
    return store(root, generation);
  }

  /** Durably marks the live folder as damaged, so that opening it fails from now on. */
  public synchronized void condemn(String reason) throws IOException {
    point(LivePointer.newBuilder().setGeneration(generation).setDamage("found in use: " + reason));
  }

  synchronized Path next() {
    return store(root, generation + 1);
  }

  synchronized Path staging() {
    return root.resolve("staging-" + (generation + 1));
  }

  Path checkpoint(long id) {
    return root.resolve("checkpoint-" + Long.toHexString(id));
  }

  /** Makes {@link #next}, which must be complete and durable, the live folder. */
  synchronized void advance() throws IOException {
    point(LivePointer.newBuilder().setGeneration(generation + 1));
    generation++;
  }

  private void point(LivePointer.Builder pointer) throws IOException {
    POINTER.write(disk, root.resolve(POINTER_NAME), pointer.build());
  }

  private void deleteRubbish() throws IOException {
    Set<Path> kept = Set.of(root.resolve(POINTER_NAME), live(), staging());
    for (Path child : Disk.list(root)) {
      if (!kept.contains(child)) {
        Disk.deleteTree(child);
      }
    }
  }

  private static Path store(Path root, long generation) {
    return root.resolve("rocksdb-" + generation);
  }
}
