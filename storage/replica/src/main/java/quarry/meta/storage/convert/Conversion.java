package quarry.meta.storage.convert;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.files.Presence;
import quarry.meta.listenerstore.FileInfo;
import quarry.meta.listenerstore.RangeWriter;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.Audit;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.codec.RowScope;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.DiskStore;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.ConversionPlan;
import quarry.meta.storage.rocks.ClosedStore;
import quarry.meta.storage.rocks.DrainedStore;
import quarry.meta.storage.rocks.RocksManifest;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.runs.ListenerStore;

/**
 * One conversion, in a folder of its own: the RocksDB store, the runs so far, and the plan, which
 * keeps what can no longer be read from a store that is partly gone. It resumes after a crash.
 */
public final class Conversion {
  private static final StoredFile<ConversionPlan> PLAN =
      new StoredFile<>("QCNV", ConversionPlan.parser());

  /** Each range ends in a short run, and leaves a few tables that straddle its ends. */
  private static final int RANGES = 16;

  private final RandomGenerator random = new SecureRandom();
  private final Disk disk;
  private final Path folder;
  private final StoreLimits limits;
  private final int threads;
  private final long maxRootBytes;
  private final AtomicLong rootBytes = new AtomicLong();
  private final ConversionPlan plan;
  private volatile boolean stopped;

  /** Whether a folder holds a conversion. */
  public static boolean existsIn(Path folder) throws IOException {
    return Presence.isDirectory(sourceIn(folder));
  }

  /** Durably ends a conversion that will not be finished, and deletes it. */
  public static void delete(Disk disk, Path folder) throws IOException {
    disk.rename(sourceIn(folder), folder.resolve("abandoned"));
    Disk.deleteTree(disk.held(folder));
  }

  /** Durably moves a closed, durable RocksDB store into a folder, where it awaits conversion. */
  public static void prepare(Disk disk, Path store, Path folder) throws IOException {
    Disk.deleteTree(disk.held(folder));
    disk.createFolder(folder);
    disk.rename(store, sourceIn(folder));
  }

  /** A listener's conversion of the store that it will serve. */
  public static Conversion ofOwnStore(Disk disk, Path folder, StoreLimits limits)
      throws IOException {
    return new Conversion(disk, folder, limits, ConversionBudget.ofThisProcess(), Long.MAX_VALUE);
  }

  /** A voter's conversion. It fails if the runs could not be checked within the budget. */
  public static Conversion forListeners(Disk disk, Path folder, ConversionBudget budget)
      throws IOException {
    return new Conversion(disk, folder, StoreLimits.DEFAULT, budget, budget.heapBytes());
  }

  private Conversion(
      Disk disk, Path folder, StoreLimits limits, ConversionBudget budget, long maxRootBytes)
      throws IOException {
    this.disk = disk;
    this.folder = folder;
    this.limits = budget.fit(limits);
    this.threads = budget.threads();
    this.maxRootBytes = maxRootBytes;
    Path planFile = folder.resolve("plan");
    // Once a range has begun, another plan would give its number to other keys.
    if (!Presence.exists(planFile) && !Presence.exists(folder.resolve("runs"))) {
      PLAN.write(disk, planFile, plan(sourceIn(folder)));
    }
    // The process may have died between the plan's rename and its sync.
    disk.syncFolder(folder);
    this.plan = PLAN.read(planFile);
  }

  private static ConversionPlan plan(Path source) throws IOException {
    try (RocksStore store = RocksStore.inspect(source)) {
      return ConversionPlan.newBuilder()
          .setStateMetadata(ByteString.copyFrom(Namespace.stateMetadataOf(store)))
          .addAllSplits(
              store.splits(RANGES).stream()
                  .filter(split -> !RowScope.VOTERS.includes(split))
                  .map(ByteString::copyFrom)
                  .toList())
          .build();
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
  }

  /** Where the rows stand. */
  public StateMetadata stateMetadata() throws IOException {
    return StateMetadata.parseFrom(plan.getStateMetadata());
  }

  /** Makes {@link #run} return false after the runs that it is writing. Any thread. */
  public void stop() {
    stopped = true;
  }

  /** Converts what is left, and durably links the finished store into a new folder. */
  public boolean run(Path target) throws IOException {
    disk.createFolder(folder.resolve("runs"));
    Folder runs = new DiskFolder(folder.resolve("runs"));
    try {
      if (!RunStore.isStore(runs)) {
        RangeWriter.deleteUnfinishedRuns(runs);
        convertRanges(runs);
        if (stopped) {
          return false;
        }
      }
      RangeWriter.assemble(runs, plan.getSplitsCount() + 1);
      requireWhole();
      Disk.deleteTree(disk.held(target));
      disk.createFolder(target);
      for (FileInfo file : RunStore.describe(runs)) {
        Files.createLink(target.resolve(file.name()), folder.resolve("runs").resolve(file.name()));
      }
      disk.syncFolder(target);
      return true;
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
  }

  /** A range whose record is lost begins again, and finds some of its tables dropped. */
  private void requireWhole() throws IOException {
    if (rootBytes.get() > maxRootBytes) {
      throw new IOException(
          "checking the runs would take %d bytes of heap, and only %d are spare"
              .formatted(rootBytes.get(), maxRootBytes));
    }
    try (ListenerStore store = ListenerStore.inspect(folder.resolve("runs"));
        ExecutorService pool = newPool()) {
      List<byte[]> splits = plan.getSplitsList().stream().map(ByteString::toByteArray).toList();
      if (!Arrays.equals(Namespace.stateMetadataOf(store), plan.getStateMetadata().toByteArray())
          || !Audit.matches(store, splits, pool)) {
        throw new DamagedDataException(
            "the rows converted in " + folder + " do not match the log's count and digest");
      }
    }
  }

  private void convertRanges(Folder runs) throws IOException {
    List<byte[]> bounds = new ArrayList<>();
    bounds.add(RowScope.VOTERS.end()); // A listener leaves out the rows below this.
    plan.getSplitsList().forEach(split -> bounds.add(split.toByteArray()));
    bounds.add(new byte[] {-1});
    List<CompletableFuture<?>> ranges = new ArrayList<>();
    dropTornRecord(sourceIn(folder));
    try (DrainedStore source = new DrainedStore(sourceIn(folder));
        ExecutorService pool = newPool()) {
      for (int i = 0; i + 1 < bounds.size(); i++) {
        int range = i;
        ranges.add(CompletableFuture.runAsync(() -> convert(source, runs, bounds, range), pool));
      }
    }
    try {
      ranges.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof StoreException failure ? failure : e;
    }
  }

  /**
   * A power cut can tear the manifest's record of a deletion of tables, which then never began. If
   * the record was of anything else, the store lacks a table or stands earlier, and is not opened.
   */
  private void dropTornRecord(Path source) throws IOException {
    RocksManifest manifest = new RocksManifest(source);
    if (!manifest.isWhole() && !manifest.lastRecordEnds().isEmpty()) {
      manifest.copyUpTo(manifest.lastRecordEnds().getFirst(), source, disk);
    }
    ClosedStore store = ClosedStore.in(source);
    if (store.highestIndex() > store.position().getIndex()) {
      throw new DamagedDataException("the manifest of " + source + " has lost records");
    }
  }

  private void convert(RowSource source, Folder runs, List<byte[]> bounds, int range) {
    try (RangeWriter writer = RangeWriter.open(runs, range, limits, random::nextLong)) {
      new RangeConverter(source, bounds.get(range), bounds.get(range + 1), writer)
          .run(() -> stopped);
      rootBytes.addAndGet(writer.rootBytes());
    } catch (RuntimeException | Error e) {
      stop();
      throw e;
    }
  }

  private ExecutorService newPool() {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().name("convert").daemon().factory());
  }

  private static Path sourceIn(Path folder) {
    return folder.resolve("rocksdb");
  }
}
