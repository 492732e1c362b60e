package example.store;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLockInterruptionException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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

/**
 * Deletes an {@link ObjectStore}'s dead blobs, as the change stream tells of them. It saves its
 * cursor after the deletes, so it may be killed at any moment.
 */
public final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final Session metadata;
  private final ObjectStore store;
  private final BlobFolder blobs;
  private final Duration writeTime;
  private long nextAbortNanos = System.nanoTime();

  /** A put or a part that has not been committed within {@code writeTime} is abandoned. */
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
    boolean mustSweep = false;
    while (true) {
      try (FileChannel _ = blobs.lockCollector()) {
        Optional<String> saved = blobs.readCursor();
        Cursor start = mustSweep || saved.isEmpty() ? sweep() : Cursor.parse(saved.get());
        mustSweep = false;
        follow(start);
      } catch (InterruptedCallException
          | ClosedByInterruptException
          | FileLockInterruptionException e) {
        throw new InterruptedException();
      } catch (QuarryException e) {
        switch (e.code()) {
          case CURSOR_COMPACTED -> mustSweep = true;
          case UNAVAILABLE, OUTCOME_UNKNOWN, PIN_LOST -> LOG.warn("Trying again: {}", e.toString());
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
      blobs.delete(dead);
      blobs.saveCursor(stream.cursor().token());
      if (System.nanoTime() - nextAbortNanos >= 0) {
        abortOldWrites();
        nextAbortNanos = System.nanoTime() + writeTime.toNanos() / 10;
      }
    }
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
   * then, so one that nothing holds in the later snapshot is dead. The stream takes over from
   * before the listing, since a blob can be made and die between that and the snapshot.
   */
  private Cursor sweep() throws IOException {
    metadata.readIndex();
    Cursor start = metadata.cursor();
    List<String> buckets = blobs.buckets();
    Set<Path> dead = new HashSet<>();
    for (String bucket : buckets) {
      dead.addAll(blobs.ownBlobs(bucket));
    }
    if (!dead.isEmpty()) {
      try (Snapshot snapshot = metadata.snapshot()) {
        for (String bucket : buckets) {
          Consumer<Part> keep =
              part ->
                  blobs.fileOf(bucket, part.getLocation().toStringUtf8()).ifPresent(dead::remove);
          unlessRemoved(() -> forEachBlob(snapshot, bucket, keep));
        }
      }
    }
    blobs.delete(dead);
    blobs.saveCursor(start.token());
    return start;
  }

  private void forEachBlob(Snapshot snapshot, String bucket, Consumer<Part> action) {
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
    // This is asked after the snapshot was taken, so it misses no version that is still there.
    if (store.isVersioned(bucket)) {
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
