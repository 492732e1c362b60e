package quarry.meta.storage.checkpoint;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.meta.consensus.wire.CheckpointManifest.Engine;
import quarry.meta.files.Presence;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.DamagedParts;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.convert.Conversion;
import quarry.meta.storage.format.LivePointer;
import quarry.meta.storage.runs.ListenerStore;

/**
 * Holds numbered stores, and the one durable pointer that says which is live. Whatever of ours the
 * pointer does not name is rubbish at start, except a download or a conversion that can be resumed.
 * Thread-safe.
 */
public final class StateFolder {
  private static final StoredFile<LivePointer> POINTER =
      new StoredFile<>("QPTR", LivePointer.parser());
  private static final String POINTER_NAME = "live";

  /** An operator's copy of a store, or a mount's lost+found, is not rubbish. */
  private static final Pattern OURS =
      Pattern.compile(
          "live\\.tmp|((rocksdb|runs|staging|converting)-\\d+|checkpoint-\\p{XDigit}+)(\\.tmp)?");

  private final Disk disk;
  private final Path root;
  private final Engine engine;
  private final boolean foundDiverged;
  private long generation;

  /** Sets up a folder, and returns the path at which the first store must be made. */
  public static Path create(Disk disk, Path root, Engine engine) throws IOException {
    disk.createFolder(root);
    POINTER.write(
        disk, root.resolve(POINTER_NAME), LivePointer.newBuilder().setGeneration(1).build());
    return store(root, engine, 1);
  }

  /** Returns the live store of a node that is not running, even a condemned one. Only reads. */
  public static Path liveIn(Path root) throws IOException {
    long generation = POINTER.readForRescue(root.resolve(POINTER_NAME)).getGeneration();
    if (Conversion.existsIn(conversion(root, generation))) {
      throw new IOException(
          root + " is half converted. Start the listener, which needs no cluster to finish that");
    }
    return storeOf(root, generation);
  }

  /** As {@link #liveIn}, even if a conversion is to replace it. */
  public static Path namedIn(Path root) throws IOException {
    return storeOf(root, POINTER.readForRescue(pointerIn(root)).getGeneration());
  }

  private static Path storeOf(Path root, long generation) throws IOException {
    Path runs = store(root, Engine.RUNS, generation);
    return Presence.isDirectory(runs) ? runs : store(root, Engine.ROCKSDB, generation);
  }

  /** The stores that a lost pointer may have named. Only reads. */
  public static List<Path> storesIn(Path root) throws IOException {
    return named(root, "(rocksdb|runs)-\\d+");
  }

  /** The folders of unfinished conversions. Only reads. */
  public static List<Path> conversionsIn(Path root) throws IOException {
    return named(root, "converting-\\d+");
  }

  public static Path pointerIn(Path root) {
    return root.resolve(POINTER_NAME);
  }

  private static List<Path> named(Path root, String pattern) throws IOException {
    return !Presence.isDirectory(root)
        ? List.of()
        : Disk.list(root).stream()
            .filter(child -> child.getFileName().toString().matches(pattern))
            .toList();
  }

  /** Deletes what has been received of checkpoints, before the folder is opened. */
  public static void deleteDownloads(Disk disk, Path root) throws IOException {
    for (Path download : named(root, "staging-\\d+")) {
      Disk.deleteTree(disk.held(download));
    }
  }

  public StateFolder(Disk disk, Path root, Engine engine) throws IOException {
    this.disk = disk;
    this.root = root;
    this.engine = engine;
    LivePointer pointer = POINTER.read(root.resolve(POINTER_NAME));
    if (!pointer.getDamage().isEmpty()) {
      throw new DamagedDataException(pointer.getDamage());
    }
    this.generation = pointer.getGeneration();
    this.foundDiverged = pointer.getDiverged();
    // The process may have died between a rename and its sync.
    disk.syncFolder(root);
    if (engine == Engine.RUNS && !Presence.exists(live())) {
      leaveRocksDb();
    }
    if (!Presence.isDirectory(live())) {
      throw new DamagedDataException(live() + " is missing");
    }
    deleteRubbish();
  }

  /** A listener of release 0.1.0 becomes an empty one that has just downloaded its old store. */
  private void leaveRocksDb() throws IOException {
    Path old = store(root, Engine.ROCKSDB, generation);
    if (Presence.isDirectory(old)) {
      Conversion.prepare(disk, old, conversion());
    }
    if (Conversion.existsIn(conversion())) {
      createEmptyNext();
      disk.rename(next(), live());
    }
  }

  /** Durably makes an empty listener's store at {@link #next}. */
  void createEmptyNext() throws IOException {
    Disk.deleteTree(disk.held(next()));
    ListenerStore.create(next(), StoreLimits.DEFAULT).close();
    disk.syncFolder(root);
  }

  Engine engine() {
    return engine;
  }

  public synchronized Path live() {
    return store(root, engine, generation);
  }

  /** Durably marks the live folder as damaged, so that opening it fails from now on. */
  public synchronized void condemn(String reason) throws IOException {
    point(LivePointer.newBuilder().setGeneration(generation).setDamage("found in use: " + reason));
  }

  boolean foundDiverged() {
    return foundDiverged;
  }

  /** Durably notes whether the live store is of another log than the voters'. */
  synchronized void recordDiverged(boolean diverged) throws IOException {
    point(POINTER.read(root.resolve(POINTER_NAME)).toBuilder().setDiverged(diverged));
  }

  /** Where a store is built to replace the live one. */
  public synchronized Path next() {
    return store(root, engine, generation + 1);
  }

  synchronized Path staging() {
    return root.resolve("staging-" + (generation + 1));
  }

  synchronized Path conversion() {
    return conversion(root, generation);
  }

  Path damagedConversion() {
    return root.resolveSibling(DamagedParts.FOLDER).resolve(DamagedParts.CONVERSION);
  }

  Path checkpoint(long id) {
    return root.resolve("checkpoint-" + Long.toHexString(id));
  }

  /** Makes {@link #next}, which must be complete and durable, the live folder. */
  synchronized void advance() throws IOException {
    point(LivePointer.newBuilder().setGeneration(generation + 1));
    generation++;
  }

  /**
   * As {@link #advance}, but first links the live store's files into a folder, which it returns.
   */
  public synchronized Path advanceKeepingOriginal() throws IOException {
    Path links = Disk.temporaryOf(live());
    disk.createFolder(links);
    for (Path file : Disk.list(live())) {
      if (Presence.isRegularFile(file)) {
        Files.createLink(disk.held(links).resolve(file.getFileName()), file);
      }
    }
    disk.syncFolder(links);
    Path kept = root.resolveSibling(DamagedParts.FOLDER).resolve("before-repair");
    DamagedParts.keep(disk, links, kept);
    advance();
    deleteRubbish();
    return kept;
  }

  private void point(LivePointer.Builder pointer) throws IOException {
    POINTER.write(disk, root.resolve(POINTER_NAME), pointer.build());
  }

  private void deleteRubbish() throws IOException {
    Path resumed = Conversion.existsIn(conversion()) ? conversion() : staging();
    Set<Path> kept = Set.of(root.resolve(POINTER_NAME), live(), resumed);
    for (Path child : Disk.list(root)) {
      if (!kept.contains(child) && OURS.matcher(child.getFileName().toString()).matches()) {
        Disk.deleteTree(disk.held(child));
      }
    }
  }

  private static Path store(Path root, Engine engine, long generation) {
    return root.resolve(engine.name().toLowerCase(Locale.ROOT) + "-" + generation);
  }

  private static Path conversion(Path root, long liveGeneration) {
    return root.resolve("converting-" + (liveGeneration + 1));
  }
}
