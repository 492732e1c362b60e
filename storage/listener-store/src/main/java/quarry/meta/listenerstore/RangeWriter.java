package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.RunWriter;
import quarry.meta.listenerstore.run.SpareHashes;
import quarry.meta.listenerstore.run.StoreFailures;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.listenerstore.upgrade.OldLevel;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreException;

/**
 * Turns ordered rows into the base of a new store. The key space is cut into numbered ranges, each
 * with a writer of its own on any one thread. A writer records each run as it ends, so after a
 * crash it goes on from there. Any method may throw {@link StoreException}.
 */
public final class RangeWriter implements AutoCloseable {
  /** How the name of a range's own manifest begins. */
  static final String PROGRESS = "range-";

  private final Folder folder;
  private final String name;
  private final StoreLimits limits;
  private final LongSupplier random;
  private final SpareHashes spare = new SpareHashes();
  private final List<RunSummary> runs = new ArrayList<>();
  private byte @Nullable [] lastDurableKey;
  private boolean finished;
  private long rootBytes;
  private @Nullable RunWriter writer;

  private RangeWriter(Folder folder, int range, StoreLimits limits, LongSupplier random) {
    this.folder = folder;
    this.name = PROGRESS + range;
    this.limits = limits;
    this.random = random;
  }

  /**
   * Starts a range, or resumes it.
   *
   * @param random names the runs, so it must differ between nodes and between restarts
   */
  public static RangeWriter open(
      Folder folder, int range, StoreLimits limits, LongSupplier random) {
    RangeWriter writer = new RangeWriter(folder, range, limits, random);
    try {
      if (folder.list().contains(writer.name)) {
        writer.resume();
      }
    } catch (IOException e) {
      throw StoreFailures.of("resume " + writer.name, e);
    }
    return writer;
  }

  /** Deletes the runs that a crash or a full disk cut short. Call it while no writer is open. */
  public static void deleteUnfinishedRuns(Folder folder) {
    try {
      // The process may have died between a record's rename and its sync.
      folder.sync();
      Set<String> unfinished = new HashSet<>();
      Set<String> recorded = new HashSet<>();
      for (String name : folder.list()) {
        if (name.endsWith(RunSummary.SUFFIX)) {
          unfinished.add(name);
        } else if (name.matches(PROGRESS + "\\d+")) {
          Manifest.read(folder, name).files().forEach(file -> recorded.add(file.name()));
        }
      }
      unfinished.removeAll(recorded);
      for (String name : unfinished) {
        folder.delete(name);
      }
    } catch (IOException e) {
      throw StoreFailures.of("tidy " + folder, e);
    }
  }

  /**
   * Makes a store of the finished ranges 0 to {@code ranges - 1}, whose keys ascend with their
   * numbers. It may be repeated after a crash.
   */
  public static void assemble(Folder folder, int ranges) {
    assemble(folder, IntStream.range(0, ranges).boxed().toList());
  }

  /** The same, for ranges whose keys ascend in the order of a list. */
  public static void assemble(Folder folder, List<Integer> ranges) {
    try {
      if (!RunStore.isStore(folder)) {
        List<RunSummary> base = new ArrayList<>();
        for (int range : ranges) {
          Manifest progress = Manifest.read(folder, PROGRESS + range);
          if (!progress.complete()) {
            throw new IllegalStateException("range " + range + " is not finished");
          }
          progress.runs().forEach(base::add);
        }
        Manifest.ofBase(base, true).write(folder, Manifest.NAME);
      }
      Manifest.read(folder, Manifest.NAME).deleteOthers(folder);
    } catch (IOException e) {
      throw StoreFailures.of("assemble " + folder, e);
    }
  }

  /** Returns the last key that a crash would keep, or null if there is none. */
  public byte @Nullable [] lastDurableKey() {
    return lastDurableKey;
  }

  public boolean isFinished() {
    return finished;
  }

  /** The heap that it takes to open the runs that were ended since this writer was opened. */
  public long rootBytes() {
    return rootBytes;
  }

  /** Returns the runs that a crash would keep. */
  public List<FileInfo> files() {
    return runs.stream().map(FileInfo::of).toList();
  }

  /** Adds a row above all earlier ones. The arrays may be reused afterwards. */
  public void add(byte[] key, int keyLength, byte[] value, int valueLength) {
    try {
      if (writer != null && (writer.bytes() >= limits.runBytes() || writer.isFull())) {
        endRun(false);
      }
      if (writer == null) {
        if (finished
            || (lastDurableKey != null
                && !Keys.isBelow(lastDurableKey, Arrays.copyOf(key, keyLength)))) {
          throw new IllegalArgumentException(name + " is past this key");
        }
        writer = new RunWriter(folder, random.getAsLong(), limits, true, null, spare);
      }
      writer.add(key, keyLength, Prior.ABSENT, value, valueLength);
    } catch (IOException e) {
      throw StoreFailures.of("write " + name, e);
    }
  }

  /** Durably ends the range, which may be empty. */
  public void finish() {
    try {
      endRun(true);
    } catch (IOException e) {
      throw StoreFailures.of("finish " + name, e);
    }
  }

  /** Drops the rows after {@link #lastDurableKey}. */
  @Override
  public void close() {
    if (writer != null) {
      writer.abandon();
      writer = null;
    }
  }

  private void endRun(boolean isLast) throws IOException {
    byte[] lastKey = lastDurableKey;
    List<RunSummary> all = new ArrayList<>(runs);
    if (writer != null) {
      all.add(writer.finish());
      lastKey = writer.lastKey();
      rootBytes += writer.rootBytes();
      writer = null;
    }
    Manifest.ofBase(all, isLast).write(folder, name);
    runs.addAll(all.subList(runs.size(), all.size()));
    lastDurableKey = lastKey;
    finished = isLast;
  }

  private void resume() throws IOException {
    // The process may have died between the record's rename and its sync.
    folder.sync();
    Manifest progress = Manifest.read(folder, name);
    progress.runs().forEach(runs::add);
    finished = progress.complete();
    if (!runs.isEmpty()) {
      byte[] end = endOf(runs.getLast());
      lastDurableKey = Arrays.copyOf(end, end.length - 1);
    }
  }

  /** An earlier release may have begun the range. The store converts its runs when it opens. */
  private byte[] endOf(RunSummary summary) {
    if (summary.isOld()) {
      try (OldLevel old = new OldLevel(folder, List.of(summary))) {
        return old.end();
      }
    }
    Run run = Run.open(folder, summary, new PagePool.Table(0));
    run.file().close();
    return run.end();
  }
}
