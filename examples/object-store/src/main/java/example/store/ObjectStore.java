package example.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.CopyOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.PartPage;

/**
 * One bucket of an object store, with its records in quarry-meta and its data in a folder.
 *
 * <p>A part holds each blob from before its file is made, and the leader tells the {@link
 * Collector} when nothing holds it any more. So a writer may die at any step, and need never learn
 * the outcome of a write. Thread-safe.
 */
public final class ObjectStore {
  private static final int PART_BYTES = 8 << 20;

  private final Session metadata;
  private final String bucket;
  private final Blobs blobs;
  private final BlobFolder folder;

  public ObjectStore(Session metadata, String bucket, Path folder) {
    this.metadata = metadata;
    this.bucket = bucket;
    this.blobs = new Blobs(folder);
    this.folder = new BlobFolder(metadata, bucket, blobs);
  }

  /**
   * Makes the folder this bucket's, and has the bucket count its blobs, for which it must be empty.
   * Call it once, when the store is set up and its volume is mounted. A program that called it at
   * every start could mark an empty mount point.
   */
  public void init() throws IOException {
    folder.init();
    metadata.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
  }

  public void put(String key, byte[] data) throws IOException {
    PendingObject object = begin(key);
    int from = 0;
    do {
      int to = from + Math.min(PART_BYTES, data.length - from);
      object.append(Arrays.copyOfRange(data, from, to));
      from = to;
    } while (from < data.length);
    object.commit();
  }

  /** Begins an object that is written piece by piece. */
  public PendingObject begin(String key) throws IOException {
    folder.require();
    Uploads uploads = metadata.uploads();
    return new PendingObject(
        uploads, uploads.begin(bucket, PutOp.of(key, 0, "")), blobs, folder.ownPrefix());
  }

  public Optional<byte[]> get(String key) throws IOException {
    Optional<PartPage> object = find(key);
    while (object.isPresent()) {
      try {
        return Optional.of(read(object.get()));
      } catch (NoSuchFileException missing) {
        // The object may have been replaced, and its blobs collected, since it was found.
        long version = object.get().getRecord().getVersion();
        metadata.withMaxStaleness(Duration.ZERO).readIndex(); // A stale read would miss that.
        object = find(key);
        if (object.isPresent() && object.get().getRecord().getVersion() == version) {
          throw missing;
        }
      }
    }
    return Optional.empty();
  }

  private byte[] read(PartPage object) throws IOException {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    object.getRecord().getBody().writeTo(data);
    for (String location : Blobs.locationsIn(object)) {
      data.writeBytes(blobs.read(location));
    }
    if (data.size() != object.getRecord().getSize()) {
      throw new IOException(
          "the record has a size of %d, but names %d bytes of data"
              .formatted(object.getRecord().getSize(), data.size()));
    }
    return data.toByteArray();
  }

  private Optional<PartPage> find(String key) {
    return unlessMissing(() -> metadata.uploads().parts(bucket, key));
  }

  /** Copies no data. Returns false if there is no such object. */
  public boolean copy(String key, String to) {
    return unlessMissing(() -> metadata.copy(bucket, CopyOp.of(key, to))).isPresent();
  }

  /** Returns false if there is no such object. */
  public boolean rename(String key, String to) {
    return unlessMissing(() -> metadata.rename(bucket, key, to)).isPresent();
  }

  public void delete(String key) {
    metadata.delete(bucket, key);
  }

  static <T> Optional<T> unlessMissing(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_KEY && e.code() != ErrorCode.NO_SUCH_UPLOAD) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
