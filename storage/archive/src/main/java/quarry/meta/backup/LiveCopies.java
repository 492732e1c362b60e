package quarry.meta.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.apache.commons.io.function.IOFunction;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.UnavailableException;
import quarry.meta.files.DurableFiles;
import quarry.meta.follow.Copier;
import quarry.meta.follow.ScanProgress;
import quarry.meta.follow.SessionSource;
import quarry.meta.follow.StoredCursors;
import quarry.meta.namespace.Tally.DamagedStoreException;
import quarry.meta.protocol.wire.ErrorCode;

/** Takes a {@link ClusterCopy} from start to end, for a command that waits for it. */
public final class LiveCopies {
  /** Told how a scan is going. */
  public interface Observer {
    /** Reports the share that is done, from 0 to 1, and the rows so far. */
    void onProgress(double fraction, long rows);

    void onNotice(String notice);
  }

  /** Reads more at a copy's index. It is called again, at a later index, if the pin is lost. */
  public interface WhilePinned {
    void read(BackupSource copy, PinnedSource pin) throws IOException;

    /** Grows with each thing that it has read, and will not read again. */
    default long progress() {
      return 0;
    }

    /** The next copy may be of another branch of the log. */
    default void forget() {}
  }

  private static final int MAX_SCANS = 3;

  /** Counts only those that are lost in a row, with nothing gained. */
  private static final int MAX_PINS = 10;

  /** A half-written backup keeps its index, so the next scheduled run must not finish it. */
  private static final Duration MAX_PAUSE_IN_WRITING = Duration.ofMinutes(10);

  private final Session session;
  private final Observer observer;

  public LiveCopies(Session session, Observer observer) {
    this.session = session;
    this.observer = observer;
  }

  /**
   * Hands the whole namespace to a writer of this backup. After a failure, the next call goes on
   * from what was scanned or written.
   */
  public <T> T forBackup(Path file, PartialBackup partial, IOFunction<BackupSource, T> writer)
      throws IOException {
    // A credential for some buckets is refused now, and not after the scan.
    PinnedSource.open(session, Optional.empty()).snapshot().close();
    try (ClusterCopy copy = open(file)) {
      boolean isRecent = partial.wasSavedWithin(MAX_PAUSE_IN_WRITING);
      Optional<BackupSource> begun =
          copy.sealed()
              .filter(source -> isRecent && source.token().equals(partial.token()))
              .filter(source -> source.historyId() == session.cursor().historyId())
              .filter(source -> !StoredCursors.isLost(source.cursor(), session));
      if (begun.isPresent()) {
        observer.onNotice("Going on with the backup at index " + begun.get().index());
      } else if (partial.token().isPresent() || !copy.isIntact()) {
        observer.onNotice("The unfinished backup is out of date; starting again");
        partial.forget();
        copy.discard();
      } else if (copy.hasBegun()) {
        observer.onNotice("Going on with the unfinished backup's scan");
      }
      try {
        T result = writer.apply(begun.isPresent() ? begun.get() : complete(copy, (_, _) -> {}));
        copy.discard();
        return result;
      } catch (DamagedStoreException | SpoolFile.DamagedException e) {
        partial.forget();
        copy.discard();
        throw e;
      }
    }
  }

  /** Hands what the credential may see to a writer of this file, and leaves nothing beside it. */
  public <T> T once(Path file, WhilePinned more, IOFunction<BackupSource, T> writer)
      throws IOException {
    try (ClusterCopy copy = open(file)) {
      // What a killed run has left may have been read with another credential.
      copy.discard();
      try {
        return writer.apply(complete(copy, more));
      } finally {
        copy.discard();
      }
    }
  }

  private void report(ScanProgress scan) {
    long total = Math.max(scan.objects() + 1, scan.expectedObjects());
    observer.onProgress((double) scan.objects() / total, scan.objects());
  }

  private ClusterCopy open(Path file) throws IOException {
    return ClusterCopy.open(file, new SessionSource(session), Copier.RANGES, new DurableFiles());
  }

  private BackupSource complete(ClusterCopy copy, WhilePinned more) throws IOException {
    for (int scans = 1, pins = 1; ; ) {
      boolean isPinned = false;
      long progress = more.progress();
      try {
        copy.scan(this::report);
        try (Snapshot snapshot = session.withObjectModel().snapshot()) {
          isPinned = true;
          PinnedSource pin = new PinnedSource(snapshot);
          BackupSource sealed = copy.seal(pin);
          more.read(sealed, pin);
          return sealed;
        }
      } catch (QuarryException e) {
        pins = more.progress() > progress ? 0 : pins;
        if (ClusterCopy.hasLostLog(e)) {
          copy.discard();
          more.forget();
          if (scans++ == MAX_SCANS) {
            throw e;
          }
          observer.onNotice("The scan has lost its place in the log; starting again");
        } else if (!(isPinned && needsAnotherPin(e)) || pins++ == MAX_PINS) {
          throw e;
        }
      }
    }
  }

  /** A pin is on one node, and the others may serve while that one is away. */
  private static boolean needsAnotherPin(QuarryException e) {
    return e.code() == ErrorCode.PIN_LOST || e instanceof UnavailableException;
  }
}
