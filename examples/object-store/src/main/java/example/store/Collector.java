package example.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.InterruptedCallException;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.UploadPage;

/**
 * Deletes an {@link ObjectStore}'s dead blobs, as the change stream tells of them. It saves its
 * cursor after the deletes, so it may be killed at any moment.
 */
public final class Collector {
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final Session metadata;
  private final String bucket;
  private final Blobs blobs;
  private final BlobFolder folder;
  private final Path cursorFile;
  private final Duration uploadTime;

  /** An upload that has not been committed within {@code uploadTime} is abandoned. */
  public Collector(
      QuarryClient metadata, String bucket, Path folder, Path cursorFile, Duration uploadTime) {
    this.metadata = metadata.withObjectModel();
    this.bucket = bucket;
    this.blobs = new Blobs(folder);
    this.folder = new BlobFolder(metadata, bucket, blobs);
    this.cursorFile = cursorFile;
    this.uploadTime = uploadTime;
  }

  public static void main(String[] args) throws IOException {
    if (args.length != 5) {
      System.err.println("Arguments: SEED,... BUCKET FOLDER CURSOR_FILE UPLOAD_SECONDS");
      System.exit(2);
    }
    Duration uploadTime = Duration.ofSeconds(Long.parseLong(args[4]));
    try (QuarryClient client = QuarryClient.builder(List.of(args[0].split(",", -1))).build()) {
      new Collector(client, args[1], Path.of(args[2]), Path.of(args[3]), uploadTime).run();
    }
  }

  /**
   * Runs until its thread is interrupted, or an error that an operator must look at, such as
   * WRONG_CLUSTER after a restore. It then throws.
   */
  public void run() throws IOException {
    while (true) {
      try {
        awaitFolder();
        requireCounts();
        follow(Files.notExists(cursorFile) ? sweep() : Cursor.parse(Files.readString(cursorFile)));
      } catch (InterruptedCallException e) {
        throw e;
      } catch (QuarryException e) {
        switch (e.code()) {
          case CURSOR_COMPACTED -> Files.delete(cursorFile);
          case UNAVAILABLE, OUTCOME_UNKNOWN, PIN_LOST -> {
            System.err.println("Trying again: " + e);
            pause();
          }
          default -> throw e;
        }
      }
    }
  }

  /** On a mount point every blob would seem to be deleted already. */
  private void awaitFolder() throws IOException {
    if (!folder.recognize()) {
      System.err.println("Waiting for the folder's volume to be mounted, or for ObjectStore.init");
      do {
        pause();
      } while (!folder.recognize());
    }
  }

  private void requireCounts() {
    if (!metadata.describeBucket(bucket).value().countsBlobs()) {
      throw new IllegalStateException(bucket + " lacks countBlobs, so no blob would ever be freed");
    }
  }

  /** An interrupt cuts it short, and fails the next call. */
  private static void pause() {
    LockSupport.parkNanos(WAIT.toNanos());
  }

  private void follow(Cursor start) throws IOException {
    ChangeStream stream = metadata.changesAfter(start);
    while (true) {
      for (ChangeEntry entry : stream.next(WAIT)) {
        for (String location : freedBy(entry)) {
          blobs.delete(location);
        }
      }
      save(stream.cursor());
      if (stream.lag() == 0) {
        abandonOldUploads();
      }
    }
  }

  private List<String> freedBy(ChangeEntry entry) {
    return entry.getChangesList().stream()
        .filter(change -> change.getBucket().equals(bucket))
        .flatMap(change -> change.getFreesList().stream())
        .map(ByteString::toStringUtf8)
        .filter(Blobs::isLocation)
        .toList();
  }

  /**
   * Only aborts them, and deletes their blobs when the stream says so. The log puts this before or
   * after the writer's commit, so a wrong clock can fail an upload but never lose an object.
   */
  private void abandonOldUploads() {
    long oldestMs = Instant.now().minus(uploadTime).toEpochMilli();
    for (UploadPage page : metadata.uploads().list(bucket, "")) {
      for (ObjectRecord upload : page.getUploadsList()) {
        if (upload.getModifiedMs() < oldestMs) {
          ObjectStore.unlessMissing(() -> metadata.uploads().abort(nameOf(upload)));
        }
      }
    }
  }

  private Upload nameOf(ObjectRecord upload) {
    return new Upload(bucket, upload.getKey().toStringUtf8(), upload.getUploadId());
  }

  /**
   * Stands in for changes that cannot be read. The files are listed first: each had its part by
   * then, so one that nothing holds in the later snapshot is dead. The stream takes over from
   * before the listing, since a blob can be made and die between that and the snapshot.
   */
  private Cursor sweep() throws IOException {
    metadata.readIndex();
    Cursor start = metadata.cursor();
    Set<String> dead = new HashSet<>();
    for (String prefix : folder.sweptPrefixes()) {
      dead.addAll(blobs.list(prefix));
    }
    try (Snapshot snapshot = metadata.snapshot()) {
      Uploads uploads = snapshot.uploads();
      snapshot
          .listAll(ListQuery.of(bucket).fullRecords())
          .objects()
          .forEach(object -> Blobs.locationsOf(object, bucket, uploads).forEach(dead::remove));
      for (UploadPage page : uploads.list(bucket, "")) {
        for (ObjectRecord upload : page.getUploadsList()) {
          Blobs.locationsIn(uploads.parts(nameOf(upload))).forEach(dead::remove);
        }
      }
    }
    for (String location : dead) {
      blobs.delete(location);
    }
    save(start);
    return start;
  }

  private void save(Cursor cursor) throws IOException {
    blobs.sync();
    Path next = cursorFile.resolveSibling(cursorFile.getFileName() + ".next");
    Files.writeString(next, cursor.token(), CREATE, TRUNCATE_EXISTING, SYNC);
    Files.move(next, cursorFile, ATOMIC_MOVE);
  }
}
