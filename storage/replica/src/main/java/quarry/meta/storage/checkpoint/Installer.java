package quarry.meta.storage.checkpoint;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.DamagedParts;
import quarry.meta.storage.Disk;
import quarry.meta.storage.DiskWorker;
import quarry.meta.storage.convert.Conversion;

/**
 * Makes a received checkpoint the live store, by way of a conversion if it is another engine's.
 * Called, and calls back, on the thread that changes the state folder, unless stated.
 */
final class Installer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Installer.class);

  private final Disk disk;
  private final StateFolder folder;
  private final CheckpointedStore state;
  private final DiskWorker changer;
  private final DiskWorker converter;
  private volatile @Nullable Conversion conversion;
  private volatile boolean closed;

  Installer(
      Disk disk,
      StateFolder folder,
      CheckpointedStore state,
      DiskWorker changer,
      Consumer<Throwable> onFailure) {
    this.disk = disk;
    this.folder = folder;
    this.state = state;
    this.changer = changer;
    this.converter = new DiskWorker("checkpoint-convert", disk, onFailure);
  }

  /** Any thread. */
  boolean converts(CheckpointManifest manifest) {
    return manifest.getEngine() != folder.engine();
  }

  /** Opens the folder's conversion, if it has one, and returns where its rows stand. */
  @Nullable StateMetadata openConversion() throws IOException {
    if (!Conversion.existsIn(folder.conversion())) {
      return null;
    }
    try {
      Conversion opened = Conversion.ofOwnStore(disk, folder.conversion(), state.runLimits());
      conversion = opened;
      return opened.stateMetadata();
    } catch (DamagedDataException e) {
      setAsideConversion(e);
      return null;
    }
  }

  /** Links verified files into place. Returns false if they are not what their manifest says. */
  boolean assemble(Staging received) throws IOException {
    received.linkInto(folder.next());
    try {
      if (state.stateMetadataOf(folder.next()).equals(received.manifest().getStateMetadata())) {
        if (!converts(received.manifest())) {
          return true;
        }
        Conversion.prepare(disk, folder.next(), folder.conversion());
        return openConversion() != null;
      }
      LOG.warn("A received checkpoint stands elsewhere than its manifest says; discarding it");
    } catch (DamagedDataException e) {
      LOG.warn("A received checkpoint cannot be opened; discarding it: {}", e.getMessage());
    }
    Disk.deleteTree(disk.held(folder.next()));
    received.delete();
    return false;
  }

  /** Switches to what was assembled or found. Calls back with false if its conversion fails. */
  void finish(Consumer<Boolean> done) throws IOException {
    Conversion running = conversion;
    if (running == null) {
      switchStores(done);
    } else {
      converter.submit(() -> convert(running, done));
    }
  }

  private void convert(Conversion running, Consumer<Boolean> done) throws IOException {
    LOG.info(
        "Converting the RocksDB store at {}", running.stateMetadata().getPosition().getIndex());
    try {
      if (!closed && running.run(folder.next())) {
        changer.submit(() -> switchStores(done));
        return;
      }
      if (closed) {
        return;
      }
      LOG.warn("Giving up the conversion of a RocksDB store: the log has moved past it");
      conversion = null;
      Conversion.delete(disk, folder.conversion());
    } catch (DamagedDataException e) {
      if (closed) {
        return;
      }
      setAsideConversion(e);
    }
    changer.submit(() -> done.accept(false));
  }

  private void switchStores(Consumer<Boolean> done) throws IOException {
    Path old = folder.live();
    Path converted = folder.conversion();
    folder.advance();
    conversion = null;
    state.switchTo(folder.live());
    done.accept(true);
    Disk.deleteTree(disk.held(old));
    Disk.deleteTree(disk.held(converted));
  }

  /** What is left of it may be the last copy of its rows. */
  private void setAsideConversion(DamagedDataException cause) throws IOException {
    conversion = null;
    DamagedParts.setAside(disk, folder.conversion(), folder.damagedConversion(), cause);
  }

  /** Makes a running conversion fail soon. Any thread. */
  void stopConversion() {
    Conversion running = conversion;
    if (running != null) {
      running.stop();
    }
  }

  /** Leaves a conversion for the next start. Any thread. */
  @Override
  public void close() {
    closed = true;
    stopConversion();
    converter.close();
  }
}
