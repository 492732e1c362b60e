package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quarry.meta.consensus.wire.Position;
import quarry.meta.files.Parallel;
import quarry.meta.listenerstore.FileInfo;
import quarry.meta.listenerstore.io.DirectRead;
import quarry.meta.storage.rocks.ClosedStore;
import quarry.meta.storage.rocks.Tables;
import quarry.meta.storage.runs.ListenerStore;

/** Proves that the device holds a newly built store, and each copy of it. */
final class ReadBack {
  /** By file name. */
  private final Map<String, Long> checksums = new ConcurrentHashMap<>();

  /** Learns what the files of a closed store, which was built to stand at a position, must hold. */
  ReadBack(Path original, Position built) throws IOException {
    try {
      if (ListenerStore.isIn(original)) {
        for (FileInfo file : ListenerStore.describe(original)) {
          checksums.put(file.name(), file.checksum());
        }
      } else {
        learnTables(original, built);
      }
    } catch (IOException e) {
      throw new IOException(describe(original) + ": " + e.getMessage(), e);
    }
  }

  /** Reads the original or a copy past the page cache, where the file system allows. */
  void require(Path store) throws IOException {
    List<Map.Entry<String, Long>> files = List.copyOf(checksums.entrySet());
    Parallel.run(
        files.size(),
        i -> {
          Path file = store.resolve(files.get(i).getKey());
          if (DirectRead.checksum(file) != files.get(i).getValue()) {
            throw new IOException(describe(file));
          }
        });
  }

  /** RocksDB keeps checksums only of blocks, and checks them through the page cache. */
  private void learnTables(Path original, Position built) throws IOException {
    if (!ClosedStore.in(original).position().equals(built)) {
      throw new DamagedDataException("it does not stand at index " + built.getIndex());
    }
    List<Path> files = Disk.list(original);
    Parallel.run(
        files.size(),
        i -> {
          Path file = files.get(i);
          String name = String.valueOf(file.getFileName());
          if (Tables.isTable(name)) {
            Tables.verify(file);
          }
          checksums.put(name, DirectRead.cachedChecksum(file));
        });
  }

  private static String describe(Path path) {
    return path + " does not read back as it was written";
  }
}
