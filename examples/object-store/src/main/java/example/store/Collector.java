package example.store;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLockInterruptionException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.InterruptedCallException;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.client.VersionListPage;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.UploadPage;
import quarry.meta.protocol.wire.Versioning;

/**
 * Deletes an {@link ObjectStore}'s dead blobs, as the change stream tells of them. It saves its
 * cursor only when every blob that died before it has been deleted, so it may be killed at any
 * moment.
 */
public final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
  private static final Duration WAIT = Duration.ofSeconds(1);

  /** With more than this many files that resist, the volume as a whole is at fault. */
  private static final int MAX_UNDELETED = 10_000;

  private final Session metadata;
  private final ObjectStore store;
  private final BlobFolder blobs;
  private final Duration writeTime;
  private long nextAbortNanos = System.nanoTime();

  /** Dead blobs that could not be deleted. Each round tries them again. */
  private Set<Path> undeleted = Set.of();

  /** The saved cursor has left the log. */
  private boolean mustSweep;

  /** Why the cursor was not saved in the last round, so that this is logged once. */
  private String obstacle = "";

  /** A put or a part whose writer has given no sign for {@code writeTime} is abandoned. */
  public Collector(QuarryClient client, ObjectStore store, BlobFolder blobs, Duration writeTime) {
    this.metadata = client.withObjectModel();
    this.store = store;
    this.blobs = blobs;
    this.writeTime = writeTime;
  }

  /**
   * Runs until its thread is interrupted, or an error that an operator must look at, such as
   * WRONG_CLUSTER after a restore. It then throws.
   */
  public void run() throws InterruptedException {
    while (true) {
      try (FileChannel _ = blobs.lockCollector()) {
        Optional<String> saved = blobs.readCursor();
        follow(mustSweep || saved.isEmpty() ? sweep() : Cursor.parse(saved.get()));
      } catch (InterruptedCallException
          | ClosedByInterruptException
          | FileLockInterruptionException e) {
        throw new InterruptedException();
      } catch (QuarryException e) {
        switch (e.code()) {
          case CURSOR_COMPACTED -> mustSweep = true;
          case UNAVAILABLE, OUTCOME_UNKNOWN, PIN_LOST, NO_SUCH_BUCKET, NO_SUCH_UPLOAD ->
              LOG.warn("Trying again: {}", e.toString());
          default -> throw e;
        }
      } catch (IOException e) {
        LOG.warn("Trying again: {}", e.toString());
      }
      Thread.sleep(WAIT);
    }
  }

  private void follow(Cursor start) throws IOException {
    ChangeStream stream = metadata.changesAfter(start).knowing(ChangeKinds.OF_FOURTH_LEVEL);
    while (true) {
      List<Path> dead = new ArrayList<>();
      for (ChangeEntry entry : stream.next(WAIT)) {
        for (Change change : entry.getChangesList()) {
          for (var location : change.getFreesList()) {
            blobs.fileOf(change.getBucket(), location.toStringUtf8()).ifPresent(dead::add);
          }
        }
      }
      free(dead, stream.cursor());
      if (System.nanoTime() - nextAbortNanos >= 0) {
        abortOldWrites();
        nextAbortNanos = System.nanoTime() + writeTime.toNanos() / 10;
      }
    }
  }

  /**
   * Neither a file that resists nor a full volume stops it, since only later deletes can make room.
   * The saved cursor then stays behind, and a restart repeats the deletes from there.
   */
  private void free(Collection<Path> dead, Cursor reached) throws IOException {
    Set<Path> files = new HashSet<>(undeleted);
    files.addAll(dead);
    Map<Path, IOException> left = blobs.delete(files);
    if (left.size() > MAX_UNDELETED) {
      throw left.values().iterator().next();
    }
    undeleted = left.keySet();
    String now = "";
    if (!left.isEmpty()) {
      now = "a blob cannot be deleted: " + left.values().iterator().next();
    } else {
      try {
        blobs.saveCursor(reached.token());
      } catch (IOException e) {
        now = e.toString();
      }
    }
    if (!now.isEmpty() && !now.equals(obstacle)) {
      LOG.warn("Freeing blobs without saving the cursor: {}", now);
    }
    obstacle = now;
  }

  /**
   * Only aborts their uploads, and deletes their blobs when the stream says so. So a wrong clock
   * can fail a write, but never lose an object.
   */
  private void abortOldWrites() throws IOException {
    for (String bucket : blobs.buckets()) {
      unlessRemoved(
          () -> store.abortStaging(bucket, System.currentTimeMillis() - writeTime.toMillis()));
    }
  }

  /**
   * Stands in for changes that cannot be read. The files are listed first: each had its part by
   * then, so one that nothing holds later is dead. The stream takes over from before the listing,
   * since a blob can be made and die between that and the snapshot.
   */
  private Cursor sweep() throws IOException {
    metadata.readIndex();
    Cursor start = metadata.cursor();
    Set<Path> dead = new HashSet<>();
    for (String bucket : blobs.buckets()) {
      dead.addAll(blobs.ownBlobs(bucket));
    }
    if (!dead.isEmpty()) {
      spareVisible(dead).ifPresent(counting -> spareHidden(dead, counting));
    }
    free(dead, start);
    mustSweep = false;
    return start;
  }

  /**
   * Takes out the files that a snapshot shows. Returns a bucket that counts blobs, or none if no
   * bucket can have a holder that is hidden.
   */
  private Optional<String> spareVisible(Set<Path> files) throws IOException {
    try (Snapshot snapshot = metadata.snapshot()) {
      if (snapshot.isLimited()) {
        throw new IllegalStateException("a sweep needs a credential for all buckets");
      }
      List<String> counting = new ArrayList<>();
      boolean mayHide = false;
      for (BucketDetails bucket : snapshot.describeBuckets("")) {
        String name = bucket.info().name();
        forEachBlob(
            snapshot,
            bucket,
            part -> blobs.fileOf(name, part.getLocation().toStringUtf8()).ifPresent(files::remove));
        if (bucket.countsBlobs()) {
          counting.add(name);
        }
        mayHide |= bucket.usesObjectModel();
      }
      if (counting.isEmpty() && mayHide && !files.isEmpty()) {
        throw new IOException("the sweep waits until some bucket counts blobs");
      }
      // Where the store has a folder, it will abort an upload that a killed sweep has left.
      return counting.stream().max(Comparator.comparing(blobs::hasFolder));
    }
  }

  /**
   * A snapshot does not show every holder, such as a migration that keeps a blob for a row to come.
   * So the leader is offered each location. It refuses only one that nothing holds, and the stream
   * will tell of the others.
   */
  private void spareHidden(Set<Path> files, String bucket) {
    if (files.isEmpty()) {
      return;
    }
    Staging probe = new Staging(metadata.uploads(), bucket, ObjectRecord.getDefaultInstance());
    try {
      files.removeIf(file -> probe.tryToHold(blobs.locationOf(file)));
    } finally {
      probe.end();
    }
  }

  private static void forEachBlob(Snapshot snapshot, BucketDetails details, Consumer<Part> action) {
    String bucket = details.info().name();
    Consumer<PartPage> ofParts = page -> page.getPartsList().forEach(action);
    BiConsumer<ObjectInfo, Supplier<PartPage>> ofObject =
        (object, parts) -> {
          action.accept(Part.newBuilder().setLocation(object.location()).build());
          if (object.partCount() > 0) {
            ofParts.accept(parts.get());
          }
        };
    ListQuery all = ListQuery.of(bucket).fullRecords();
    Uploads uploads = snapshot.uploads();
    if (details.versioning() != Versioning.UNVERSIONED) {
      for (VersionListPage page : snapshot.versions().listAll(all)) {
        for (ObjectVersion each : page.versions()) {
          ofObject.accept(
              each.object(), () -> uploads.partsOfVersion(bucket, each.key(), each.id()));
        }
      }
    } else {
      snapshot
          .listAll(all)
          .objects()
          .forEach(each -> ofObject.accept(each, () -> uploads.parts(bucket, each.key())));
    }
    for (UploadPage page : snapshot.uploads().list(bucket, "")) {
      for (ObjectRecord open : page.getUploadsList()) {
        Upload upload = new Upload(bucket, open.getKey().toStringUtf8(), open.getUploadId());
        ofParts.accept(snapshot.uploads().parts(upload));
      }
    }
  }

  /** A bucket's folder outlives the bucket. */
  private static void unlessRemoved(Runnable ofBucket) {
    try {
      ofBucket.run();
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_BUCKET && e.code() != ErrorCode.INVALID_BUCKET_NAME) {
        throw e;
      }
    }
  }
}
