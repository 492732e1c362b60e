package quarry.meta.backup;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.backup.wire.SpoolSeal;
import quarry.meta.backup.wire.SpoolState;
import quarry.meta.client.QuarryException;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.Presence;
import quarry.meta.follow.Copier;
import quarry.meta.follow.Detail;
import quarry.meta.follow.History;
import quarry.meta.follow.LogFollower;
import quarry.meta.follow.ScanProgress;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Copies a running cluster into the folder FILE.scan, from which a backup, an export or a base is
 * then written. First {@link #scan}, which takes long and needs no pin, and then {@link #seal},
 * which needs one while it copies the other rows. A later process goes on from the last checkpoint.
 *
 * <p>Calls block. After an {@link IOException} it can only be closed or discarded. For one thread.
 */
public final class ClusterCopy implements Closeable {
  private static final Set<ErrorCode> LOG_IS_LOST =
      Set.of(ErrorCode.CURSOR_COMPACTED, ErrorCode.CURSOR_AHEAD, ErrorCode.WRONG_CLUSTER);

  private final SpoolFolder folder;
  private final Semaphore replies = new Semaphore(0);
  private final SourceReader source;
  private final int ranges;
  private final SpooledObjects.Sizes sizes;
  private SpooledObjects objects;
  private LogFollower log;
  private Copier copier;
  private @Nullable SpooledNamespace sealed;
  private long savedBytes;

  private ClusterCopy(SpoolFolder folder, Source source, int ranges, SpooledObjects.Sizes sizes)
      throws IOException {
    this.folder = folder;
    this.source = new SourceReader(source, replies::release);
    this.ranges = ranges;
    this.sizes = sizes;
    start(
        folder
            .readState()
            .filter(state -> state.getClusterId().equals(source.clusterId()))
            .orElse(null));
    if (sealed == null && !objects.isIntact()) {
      discard();
    }
  }

  /**
   * Takes up the unfinished copy beside a file, or begins one.
   *
   * @param ranges how many pages a new copy asks for at once
   */
  public static ClusterCopy open(Path file, Source source, int ranges, DurableFiles disk)
      throws IOException {
    return open(file, source, ranges, disk, SpooledObjects.Sizes.USUAL);
  }

  static ClusterCopy open(
      Path file, Source source, int ranges, DurableFiles disk, SpooledObjects.Sizes sizes)
      throws IOException {
    SpoolFolder folder = new SpoolFolder(file, disk);
    try {
      return new ClusterCopy(folder, source, ranges, sizes);
    } catch (IOException | RuntimeException e) {
      try (folder) {
        throw e;
      }
    }
  }

  public static boolean existsBeside(Path file) throws IOException {
    return Presence.exists(WorkFolders.beside(file, SpoolFolder.SUFFIX));
  }

  /** Whether a failure means that the cluster no longer has the log after a copy's index. */
  public static boolean hasLostLog(QuarryException failure) {
    return LOG_IS_LOST.contains(failure.code());
  }

  public boolean hasBegun() {
    return objects.parts() > 0;
  }

  /** The result of the last {@link #seal}, in this process or an earlier one. */
  public Optional<BackupSource> sealed() {
    return Optional.ofNullable(sealed);
  }

  /** False once a range of a sealed copy has been released. */
  public boolean isIntact() throws IOException {
    return objects.isIntact();
  }

  public boolean canBeSealedAt(long index) throws IOException {
    return copier.coversAll() && log.index() <= index && isIntact();
  }

  /** Reads the objects that are still unread. The observer may throw to stop it. */
  public void scan(Consumer<ScanProgress> observer) throws IOException {
    try {
      while (!copier.coversAll()) {
        step(copier::advance);
        // A checkpoint syncs a file of each part, so they grow rarer as the parts grow many.
        if (objects.pageBytes() - savedBytes >= Math.max(sizes.partBytes() / 8, savedBytes / 32)) {
          save();
        }
        observer.accept(copier.progress());
      }
    } catch (QuarryException e) {
      save();
      throw e;
    }
    save();
  }

  /**
   * Brings the objects to a pinned namespace's index, and takes everything else from it. Whoever
   * reads the result must compare it with the log's count and digest, as with any source.
   */
  public BackupSource seal(BackupSource pinned) throws IOException {
    if (log.index() > pinned.index()) {
      throw QuarryException.of(
          Replies.error(ErrorCode.CURSOR_AHEAD, "the copy is ahead of the cluster's log"));
    }
    if (!canBeSealedAt(pinned.index())) {
      throw new IOException(
          "the copy in %s, at index %d, cannot be finished at index %d"
              .formatted(folder.path, log.index(), pinned.index()));
    }
    if (sealed != null) {
      sealed = null;
      save();
    }
    // The log first: old versions and parts may take longer to copy than it is kept.
    while (log.index() < pinned.index()) {
      step(() -> copier.advanceTo(pinned.index()));
    }
    save();
    SpoolSeal rest = SpooledNamespace.copyRest(pinned, folder);
    SpooledNamespace whole = new SpooledNamespace(folder, objects, rest);
    sealed = whole;
    save();
    return whole;
  }

  /** Leaves nothing to go on from. The next scan starts at the beginning. */
  public void discard() throws IOException {
    start(null);
  }

  /** Removes the folder, unless a later run can go on from it. */
  @Override
  public void close() throws IOException {
    folder.close();
  }

  private void start(@Nullable SpoolState saved) throws IOException {
    ScanProgress progress = ScanProgress.START;
    sealed = null;
    if (saved == null) {
      folder.clear();
      objects = new SpooledObjects(folder, sizes, List.of());
      log = new LogFollower(source, 0, History.UNKNOWN);
    } else {
      objects = new SpooledObjects(folder, sizes, saved.getPartsList());
      History history = new History(saved.getHistoryId(), saved.getHash());
      log = new LogFollower(source, saved.getIndex(), history);
      progress =
          new ScanProgress(
              ScanProgress.decodeUnread(saved.getUnread().toByteArray()),
              saved.getObjects(),
              saved.getExpectedObjects());
      sealed = saved.hasSeal() ? new SpooledNamespace(folder, objects, saved.getSeal()) : null;
    }
    copier = new Copier(source, Detail.FULL, ranges, progress, log, objects);
    savedBytes = objects.pageBytes();
  }

  private void step(BooleanSupplier advance) throws IOException {
    try {
      replies.drainPermits();
      if (!advance.getAsBoolean()) {
        replies.acquire();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void save() throws IOException {
    if (!hasBegun()) {
      return;
    }
    ScanProgress progress = copier.progress();
    SpoolState.Builder state =
        SpoolState.newBuilder()
            .setClusterId(source.clusterId())
            .setHistoryId(log.history().id())
            .setIndex(log.index())
            .setHash(log.history().hash())
            .setUnread(ByteString.copyFrom(progress.encodeUnread()))
            .setObjects(progress.objects())
            .setExpectedObjects(progress.expectedObjects())
            .addAllParts(objects.sync());
    folder.writeState(sealed == null ? state : state.setSeal(sealed.seal()));
    savedBytes = objects.pageBytes();
  }
}
