package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.storage.checkpoint.StateFolder;
import quarry.meta.storage.log.StoppedLog;
import quarry.meta.storage.rocks.ClosedStore;
import quarry.meta.storage.rocks.RocksManifest;
import quarry.meta.storage.rocks.Tables;

/**
 * Brings back a RocksDB store whose manifest ends badly. A power cut can tear its last record, and
 * after a failed sync RocksDB deletes an ingested table that the manifest already names.
 *
 * <p>A record that was synced, and whose log has been trimmed, can come to look the same. So a
 * record is dropped only in a copy, and only once the log has been read to hold all that it added.
 * Failing that, the store's spare manifest gets the same trial. See
 * journal/bugs/torn-manifest-destroys-a-store.md.
 */
final class ManifestRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestRepair.class);

  /** Gives a table a second name. */
  interface Linker {
    void link(Path name, Path table) throws IOException;
  }

  private ManifestRepair() {}

  /**
   * Makes the live store safe to open for writing. A crash at any step leaves the original live, or
   * else the whole copy.
   *
   * @throws DamagedDataException if it cannot, and then the store is as it was
   */
  static void beforeOpening(Disk disk, StateFolder state, Path log) throws IOException {
    try {
      requireSound(state.live(), log);
    } catch (DamagedDataException damage) {
      ClosedStore copy;
      try {
        copy = provedCopy(state.live(), log, state.next(), disk, Files::createLink, damage);
      } catch (DamagedDataException e) {
        Disk.deleteTree(disk.held(state.next()));
        throw e;
      }
      Path original = state.advanceKeepingOriginal();
      LOG.warn(
          "Repaired the store, which goes on from index {} with the log. Its fault was: {}. The"
              + " original is in {}",
          copy.position().getIndex(),
          damage.getMessage(),
          original);
    }
  }

  /**
   * RocksDB takes a record that is short, or zeros with nothing after them, for the manifest's end.
   * It would open an older state, and delete the later tables, even if the log no longer has their
   * writes.
   */
  private static void requireSound(Path folder, Path log) throws IOException {
    ClosedStore store = ClosedStore.in(folder);
    long index = store.position().getIndex();
    if (store.highestIndex() == index) {
      return;
    }
    // A crash in a flush leaves such a table too, and then the log still leads on from the store.
    StoppedLog entries = StoppedLog.replay(log, store.position(), _ -> {});
    if (!entries.holdsStart() || entries.reached().getIndex() < entries.lastIndexSeen()) {
      throw new DamagedDataException(
          "the manifest of %s has lost its records after index %d".formatted(folder, index));
    }
  }

  /**
   * Fills a new folder with the latest state of a store that is whole, if the log leads on from it.
   *
   * @throws DamagedDataException which tells of the store's damage, if there is none
   */
  static ClosedStore provedCopy(
      Path store, Path log, Path copy, Disk disk, Linker linker, DamagedDataException damage)
      throws IOException {
    try {
      linkTables(store, copy, disk, linker);
      return provedCopy(new RocksManifest(store), log, copy, disk, damage);
    } catch (DamagedDataException unproved) {
      RocksManifest spare = RocksManifest.spareOf(store).orElseThrow(() -> unproved);
      linkTables(store, copy, disk, linker);
      return provedCopy(spare, log, copy, disk, unproved);
    }
  }

  private static ClosedStore provedCopy(
      RocksManifest manifest, Path log, Path copy, Disk disk, DamagedDataException damage)
      throws IOException {
    for (long end : manifest.lastRecordEnds()) {
      manifest.copyUpTo(end, copy, disk);
      ClosedStore earlier;
      try {
        earlier = ClosedStore.in(copy);
      } catch (DamagedDataException _) {
        continue;
      }
      if (!leadsOn(log, earlier)) {
        throw new DamagedDataException(
            "%s. The log does not lead on from its last whole state, at index %d"
                .formatted(damage.getMessage(), earlier.position().getIndex()),
            damage);
      }
      for (Path table : earlier.tables()) {
        Tables.verify(table);
      }
      return earlier;
    }
    throw damage;
  }

  /**
   * For a rescue, fills a new folder with the store, if its manifest needs mending and is then
   * whole. That drops no record, so it needs no log.
   */
  static boolean mendedCopy(Path store, Path copy) throws IOException {
    RocksManifest manifest = RocksManifest.mended(store).orElse(null);
    if (manifest == null || !manifest.isWhole()) {
      return false;
    }
    Disk disk = new Disk();
    linkTables(store, copy, disk, Files::createSymbolicLink);
    manifest.copyUpTo(manifest.lastRecordEnds().getFirst(), copy, disk);
    try {
      ClosedStore.in(copy);
      return true;
    } catch (DamagedDataException _) {
      return false;
    }
  }

  /**
   * For a rescue of a store that cannot be read, as with a bad sector in its manifest. Fills a new
   * folder from the spare manifest, or else throws {@code unreadable}, which is no proof of damage.
   */
  static void spareCopy(Path store, Path log, Path copy, IOException unreadable)
      throws IOException {
    try {
      DamagedDataException unproved = new DamagedDataException("no spare manifest fits");
      RocksManifest spare = RocksManifest.spareOf(store).orElseThrow(() -> unproved);
      Disk disk = new Disk();
      linkTables(store, copy, disk, Files::createSymbolicLink);
      provedCopy(spare, log, copy, disk, unproved);
    } catch (IOException e) {
      unreadable.addSuppressed(e);
      throw unreadable;
    }
  }

  private static void linkTables(Path store, Path copy, Disk disk, Linker linker)
      throws IOException {
    Disk.deleteTree(disk.held(copy));
    disk.createFolder(copy);
    for (Path table : Tables.in(store)) {
      linker.link(disk.held(copy).resolve(table.getFileName()), table.toAbsolutePath());
    }
  }

  private static boolean leadsOn(Path folder, ClosedStore store) throws IOException {
    StoppedLog log = StoppedLog.replay(folder, store.position(), _ -> {});
    return log.holdsStart()
        && log.reached().getIndex() >= Math.max(log.lastIndexSeen(), store.highestIndex());
  }
}
