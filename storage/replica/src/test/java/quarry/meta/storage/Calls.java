package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.storage.rocks.Tables;

/** Small helpers for storage tests. */
public final class Calls {
  private Calls() {}

  /** Makes an asynchronous call and waits for its result. */
  public static <T> T result(Consumer<Consumer<T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    call.accept(future::complete);
    return await(future);
  }

  public static void finish(Consumer<Runnable> call) {
    Calls.<Boolean>result(done -> call.accept(() -> done.accept(true)));
  }

  public static <T> T await(CompletableFuture<T> future) {
    return future.orTimeout(60, TimeUnit.SECONDS).join();
  }

  public static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= (byte) (1 << offset % 8);
    Files.write(file, bytes);
  }

  public static void copyTree(Path from, Path to) throws IOException {
    Disk.deleteTree(to);
    Files.copy(from, to);
    if (Files.isDirectory(from)) {
      for (Path child : Disk.list(from)) {
        try {
          copyTree(child, to.resolve(child.getFileName()));
        } catch (NoSuchFileException e) {
          // An open RocksDB deletes its obsolete files in the background.
        }
      }
    }
  }

  /** Reads each of RocksDB's tables in a folder against its checksums. */
  public static void verifyTables(Path folder) throws IOException {
    for (Path file : Disk.list(folder)) {
      if (Tables.isTable(file.getFileName().toString())) {
        Tables.verify(file);
      }
    }
  }

  /** Every row of a store, in hex. */
  public static List<String> contents(OrderedStore store) {
    List<String> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    try (StoreView view = store.view();
        StoreCursor row = view.cursor(new byte[0], new byte[] {-1})) {
      while (row.next()) {
        rows.add(
            hex.formatHex(row.copyKey())
                + "="
                + hex.formatHex(row.valueBuffer(), 0, row.valueLength()));
      }
    }
    return rows;
  }
}
