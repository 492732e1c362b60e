package quarry.meta.transfer;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.LiveCopies;
import quarry.meta.backup.PinnedSource;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;

/**
 * The parts of a copy that has no rows of them, since its credential is limited. They are read
 * through the copy's pin, and handed out in the order of its objects. For one thread.
 */
final class PinnedParts implements LiveCopies.WhilePinned, Closeable {
  /** Objects without parts may go on for longer than a lease. */
  private static final long KEEP_NANOS = Limits.DEFAULT_PIN_LEASE.toNanos() / 10;

  private final Path folder;
  private @Nullable PartSpool spool;
  private long added;
  private long taken;
  private long keptNanos;

  PinnedParts(Path folder) {
    this.folder = folder;
  }

  @Override
  public void read(BackupSource copy, PinnedSource pin) throws IOException {
    if (copy.isWhole()) {
      return;
    }
    close();
    spool = new PartSpool(folder);
    added = 0;
    keptNanos = System.nanoTime() - KEEP_NANOS;
    for (int range = 0; range < copy.ranges(); range++) {
      copy.scan(range, run -> add(run, pin));
    }
  }

  private void add(BucketObjects run, PinnedSource pin) throws IOException {
    if (System.nanoTime() - keptNanos >= KEEP_NANOS) {
      pin.keep();
      keptNanos = System.nanoTime();
    }
    for (ObjectRecord object : run.getObjectsList()) {
      if (object.getPartCount() > 0) {
        String key = object.getKey().toStringUtf8();
        requireNonNull(spool)
            .add(added++, pin.snapshot().uploads().parts(run.getBucket(), key).getPartsList());
      }
    }
  }

  /** Returns those of the next object that has any. */
  List<Part> next() throws IOException {
    return requireNonNull(spool).partsOf(taken++);
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }
}
