package quarry.meta.storage.runs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.FileInfo;
import quarry.meta.listenerstore.MaintenanceThreads;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreMemory;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.DiskStore;

/** A {@link RunStore} in a real folder, with the thread that merges it. */
public final class ListenerStore implements DiskStore {
  private final RunStore runs;
  private @Nullable MaintenanceThreads merging;

  private ListenerStore(RunStore runs) {
    this.runs = runs;
  }

  /** Whether a folder holds this engine's files, and not RocksDB's. */
  public static boolean isIn(Path folder) throws IOException {
    return call(() -> RunStore.isStore(new DiskFolder(folder)));
  }

  /** Makes an empty store in a new folder. */
  public static ListenerStore create(Path folder, StoreLimits limits) throws IOException {
    Files.createDirectories(folder);
    call(
        () -> {
          RunStore.create(new DiskFolder(folder));
          return folder;
        });
    return open(folder, new PagePool(0), limits);
  }

  /** Opens a store or a checkpoint. Until {@link #startMerging}, its writer does that work. */
  public static ListenerStore open(Path folder, PagePool pool, StoreLimits limits)
      throws IOException {
    LongSupplier random = new SecureRandom()::nextLong;
    return new ListenerStore(
        call(() -> RunStore.open(new DiskFolder(folder), pool, limits, random)));
  }

  /** Opens a checkpoint or a closed store for reading, and changes no file. */
  public static ListenerStore inspect(Path folder) throws IOException {
    return new ListenerStore(call(() -> RunStore.openReadOnly(new DiskFolder(folder))));
  }

  /** Returns the files of a checkpoint or a closed store, without reading their contents. */
  public static List<FileInfo> describe(Path folder) throws IOException {
    return call(() -> RunStore.describe(new DiskFolder(folder)));
  }

  /** See {@link RunStore#followFormatLevel}. */
  public void followFormatLevel(IntSupplier level) {
    runs.followFormatLevel(level);
  }

  public synchronized void startMerging(Consumer<Throwable> onFailure) {
    merging = new MaintenanceThreads(runs, onFailure);
  }

  public RunStore.Usage usage() {
    return runs.usage();
  }

  @Override
  public double backlog() {
    return runs.backlog();
  }

  @Override
  public long bytes() {
    return usage().liveBytes();
  }

  @Override
  public long finishedBytes() {
    RunStore.Usage usage = usage();
    return usage.liveBytes() + usage.deadBytes();
  }

  @Override
  public void setShortOfSpace(boolean isShort) {
    runs.setShortOfSpace(isShort);
  }

  @Override
  public void flush() {
    runs.flush();
  }

  @Override
  public void checkpoint(Path newFolder) throws IOException {
    Files.createDirectory(newFolder);
    call(
        () -> {
          runs.flush();
          return runs.checkpoint(new DiskFolder(newFolder));
        });
  }

  @Override
  public void write(List<Row> rows) {
    runs.write(rows);
  }

  @Override
  public void drain(List<Row> rows) {
    runs.drain(rows);
  }

  @Override
  public boolean writesAtOnce() {
    return runs.writesAtOnce();
  }

  @Override
  public boolean makeRoomFor(long bytes) {
    return runs.makeRoomFor(bytes);
  }

  @Override
  public boolean holdsVotersRows() {
    return false;
  }

  @Override
  public StoreView view() {
    return runs.view();
  }

  @Override
  public @Nullable StoreView lastingView() {
    return runs.lastingView();
  }

  @Override
  public byte @Nullable [] getFlushed(byte[] key) {
    return runs.getFlushed(key);
  }

  @Override
  public void requestFlush() {
    runs.requestFlush();
  }

  @Override
  public StoreMemory memory() {
    return runs.memory();
  }

  @Override
  public List<byte[]> splits(int ranges) {
    return runs.splits(ranges);
  }

  @Override
  public synchronized void close() {
    if (merging != null) {
      merging.close();
    }
    runs.close();
  }

  private interface Action<T> {
    T run() throws IOException;
  }

  private static <T> T call(Action<T> action) throws IOException {
    try {
      return action.run();
    } catch (NoSuchFileException e) {
      throw new DamagedDataException(e.getFile() + " is missing", e);
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
  }
}
