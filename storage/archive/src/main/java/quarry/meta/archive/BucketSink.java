package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.archive.BlockWriter.Encoded;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.archive.wire.Witnessed;
import quarry.meta.backup.WorkFolders;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.FolderLock;
import quarry.meta.remote.Location.Remote;
import quarry.meta.remote.RemoteBucket;
import quarry.meta.remote.RemoteBucket.Contents;
import quarry.meta.remote.Retries;

/**
 * Writes an archive straight into a bucket, and waits while that is down. The local disk holds only
 * the base that is being made, and a {@link #note}.
 *
 * <p>A bucket has no locks, so archivers are fenced. The manifest is replaced only if it still has
 * the ETag that this run last saw, and a run's first manifest raises the epoch. Every other object
 * has an {@link ObjectName} and is written once. See journal/archive-in-a-bucket.md.
 */
final class BucketSink implements ArchiveSink {
  private static final Logger LOG = LoggerFactory.getLogger("archive");

  /** An archiver that has changes to write replaces the manifest several times within this. */
  private static final Duration WATCH = Duration.ofSeconds(5);

  private final ArchiveBucket store;
  private final RemoteBucket bucket;
  private final Executor sweepThread;
  private final Optional<Manifest> found;
  private final long epoch;
  private final long runId = new SecureRandom().nextLong();
  private final ArchiveFolder work;
  private final FolderLock lock;
  private final DurableFiles disk;
  private final Witnessed foundNote;
  private @Nullable String etag;

  // Guarded by this, since bases are staged on another thread.
  private long lastSerial;
  private long stagedSerial;

  static BucketSink open(Remote root, Path scratch) throws IOException {
    return new BucketSink(
        root,
        scratch,
        new DurableFiles(),
        () -> Retries.pause(WATCH),
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("sweep").daemon().factory()));
  }

  /**
   * Changes nothing in an archive that is there.
   *
   * @param watch lets the time pass in which a running archiver would show itself
   */
  BucketSink(Remote root, Path scratch, DurableFiles disk, IORunnable watch, Executor sweepThread)
      throws IOException {
    this.store = new ArchiveBucket(root);
    this.bucket = root.bucket();
    this.sweepThread = sweepThread;
    if (BucketChecks.holdsArchive(store)) {
      Contents manifest = store.fetchManifest();
      this.found = Optional.of(store.decode(manifest));
      this.etag = manifest.etag();
      // Safety does not need this. It keeps two supervised archivers from ousting each other.
      watch.run();
      if (!store.fetchManifest().equals(manifest)) {
        throw busy(root);
      }
    } else {
      this.found = Optional.empty();
    }
    BucketChecks.requireConditionalWrites(root);
    this.epoch = found.map(Manifest::getEpoch).orElse(0L) + 1;
    this.work = new ArchiveFolder(WorkFolders.createFor(root.resolve(""), scratch));
    disk.createFolder(work.bases());
    this.lock = FolderLock.tryLock(work.lock()).orElseThrow(() -> busy(root));
    this.disk = lock.guard(disk);
    this.foundNote =
        found
            .map(manifest -> readNote(noteFile(), manifest))
            .orElse(Witnessed.getDefaultInstance());
  }

  private Path noteFile() {
    return work.path().resolve("disputes");
  }

  /** That of an earlier run is stale: its open dispute may have ended long ago. */
  private static Witnessed readNote(Path file, Manifest found) {
    try {
      Manifest note = Manifest.parseFrom(Files.readAllBytes(file));
      if (note.getRunId() == found.getRunId()) {
        return note.getWitnessed();
      }
    } catch (NoSuchFileException _) {
      // No clock has disputed anything here.
    } catch (IOException e) {
      LOG.warn("The clock's last disputes cannot be read from {}: {}", file, e.toString());
    }
    return Witnessed.getDefaultInstance();
  }

  @Override
  public Witnessed foundNote() {
    return foundNote;
  }

  @Override
  public void note(Witnessed witnessed) throws IOException {
    Manifest note = Manifest.newBuilder().setRunId(runId).setWitnessed(witnessed).build();
    disk.replace(
        noteFile(),
        work.path().resolve("disputes.next"),
        out -> {
          note.writeTo(out);
          return note;
        });
  }

  private static IOException busy(Remote root) {
    return new IOException("another archiver is writing " + root);
  }

  @Override
  public ArchiveStore store() {
    return store;
  }

  @Override
  public ArchiveFolder workFolder() {
    return work;
  }

  @Override
  public DurableFiles disk() {
    return disk;
  }

  @Override
  public Optional<Manifest> found() {
    return found;
  }

  @Override
  public long freeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void create(Manifest manifest) throws IOException {
    commit(manifest);
  }

  @Override
  public void resume(Manifest manifest) throws IOException {
    commit(manifest);
  }

  @Override
  public void commit(Manifest manifest) throws IOException {
    // If a cleaner of temporary files has removed the work folder, only a restart gets bases again.
    lock.requireInPlace();
    byte[] bytes = ManifestFormat.forBucket(stamped(manifest));
    etag = put(store.manifest(), ByteString.copyFrom(bytes), etag);
  }

  private Manifest stamped(Manifest manifest) {
    return manifest.toBuilder().setEpoch(epoch).setRunId(runId).build();
  }

  /** A write whose reply was lost fails its condition on the retry, so the bytes decide. */
  private String put(Remote object, ByteString bytes, @Nullable String expected)
      throws IOException {
    Optional<String> written =
        Retries.within(Retries.FOREVER, () -> bucket.putIf(object.key(), bytes, expected));
    if (written.isPresent()) {
      return written.get();
    }
    Contents stored = Retries.within(Retries.FOREVER, () -> bucket.get(object.key()));
    if (!stored.bytes().equals(bytes)) {
      throw new IOException("another archiver has taken over " + store.root());
    }
    return stored.etag();
  }

  /** A block is written whole or not at all, and later blocks do not depend on it. */
  @Override
  public void requireWhole(ChangeFile file) {}

  @Override
  public boolean canGrow(ChangeFile file) {
    return file.getBytes() == 0
        || (file.getBytes() < BlockWriter.MAX_FILE_BYTES
            && ObjectName.parse(file.getName()).filter(name -> name.epoch() == epoch).isPresent());
  }

  /** An earlier run's blocks have other keys. */
  @Override
  public Optional<Encoded> unnamedFirstBlock(ChangeFile file) {
    return Optional.empty();
  }

  @Override
  public String write(ChangeFile file, ByteBuffer block) throws IOException {
    String name = file.getBytes() == 0 ? nextName(file.getStart().getIndex()) : file.getName();
    Remote folder = store.locationOf(file.toBuilder().setName(name).build());
    ByteString bytes = ByteString.copyFrom(block);
    put(folder.resolve(ObjectBlocks.nameOf(file.getBytes(), bytes)), bytes, null);
    return name;
  }

  @Override
  public BaseFile stage(BaseFile base) throws IOException {
    BaseFile named;
    synchronized (this) {
      named = base.toBuilder().setName(nextName(base.getAt().getIndex())).build();
      stagedSerial = lastSerial;
    }
    bucket.upload(store.locationOf(named).key(), work.nextBase(), Retries.FOREVER);
    return named;
  }

  private synchronized String nextName(long index) {
    return new ObjectName(index, epoch, ++lastSerial).toString();
  }

  @Override
  public void commitBase(BaseFile base, Manifest manifest) throws IOException {
    commit(manifest);
    Files.deleteIfExists(work.nextBase());
  }

  @Override
  public synchronized void deleteLeftovers(Manifest manifest) {
    sweepThread.execute(new BucketSweep(store, stamped(manifest), lastSerial, stagedSerial));
  }

  @Override
  public void close() throws IOException {
    if (sweepThread instanceof ExecutorService service) {
      service.shutdownNow();
    }
    lock.close();
  }
}
