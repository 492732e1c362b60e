package quarry.meta.storage.rocks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.DiskStore;

/**
 * What RocksDB would find in a folder if it opened it.
 *
 * @param tables those that its manifest names, all of which exist
 * @param strayTables the others, which an opening for writing deletes
 */
public record ClosedStore(Position position, List<Path> tables, List<Path> strayTables) {
  /**
   * Changes no file.
   *
   * @throws DamagedDataException if RocksDB refuses it, or a table is missing
   */
  public static ClosedStore in(Path folder) throws IOException {
    try (RocksStore store = RocksStore.inspect(folder)) {
      List<Path> tables = store.requireTables();
      Set<Path> named = tables.stream().map(Path::getFileName).collect(Collectors.toSet());
      return new ClosedStore(
          StateMetadata.parseFrom(Namespace.stateMetadataOf(store)).getPosition(),
          tables,
          Tables.in(folder).stream()
              .filter(table -> !named.contains(table.getFileName()))
              .toList());
    } catch (StoreException e) {
      throw DiskStore.asIoException(e);
    }
  }

  /** The highest index at which any of its files shows the store to have stood. */
  public long highestIndex() throws IOException {
    long highest = position.getIndex();
    for (Path table : strayTables) {
      try {
        highest =
            Math.max(highest, StorePosition.decode(Tables.get(table, StorePosition.key())).index());
      } catch (DamagedDataException _) {
        // A crash leaves unfinished tables, which never counted.
      }
    }
    return highest;
  }
}
