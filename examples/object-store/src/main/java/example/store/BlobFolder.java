package example.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Session;

/**
 * Tells a bucket's folder from another bucket's, and from the mount point that stands in its place
 * while its volume is away. The folder has a mark that names the cluster and the bucket.
 * Thread-safe.
 */
final class BlobFolder {
  /** Of a store that has moved in, one record whose blob is there is enough. */
  private static final int RECORDS_TRIED = 1000;

  private final Session metadata;
  private final String bucket;
  private final Blobs blobs;

  BlobFolder(Session metadata, String bucket, Blobs blobs) {
    this.metadata = metadata;
    this.bucket = bucket;
    this.blobs = blobs;
  }

  /** Marks the folder as this bucket's, unless it is another's. */
  void init() throws IOException {
    requireNoOtherOwner(blobs.readMark());
    blobs.mark(owner());
  }

  /**
   * Whether the folder is this bucket's. One without a mark is accepted, and marked, only if it
   * holds an object's blob: an empty folder looks just like a mount point.
   */
  boolean recognize() throws IOException {
    Optional<String> mark = blobs.readMark();
    requireNoOtherOwner(mark);
    if (mark.isEmpty() && holdsABlob()) {
      blobs.mark(owner());
      return true;
    }
    return mark.isPresent();
  }

  void require() throws IOException {
    if (!recognize()) {
      throw blobs.unmarked();
    }
  }

  /**
   * How the names of this store's blobs begin. Other files may belong to a store that is moving in,
   * whose records are yet to come or lie in another bucket.
   */
  String ownPrefix() {
    return "blob-" + UUID.nameUUIDFromBytes(owner().getBytes(UTF_8)) + "-";
  }

  /** The marks of release 0.3.0 are empty, and name no owner. */
  private void requireNoOtherOwner(Optional<String> mark) throws IOException {
    String named = mark.orElse("");
    if (!named.isEmpty() && !named.equals(owner())) {
      throw new IOException("the folder holds the blobs of " + named + ", not of " + owner());
    }
  }

  private String owner() {
    if (metadata.cursor().clusterId().isEmpty()) {
      metadata.readIndex(); // A client learns its cluster's id from its first call.
    }
    return "bucket " + bucket + " in cluster " + metadata.cursor().clusterId();
  }

  /** An upload is no proof: a write that lost its volume leaves its blob on the mount point. */
  private boolean holdsABlob() {
    return metadata
        .listAll(ListQuery.of(bucket).fullRecords())
        .objects()
        .flatMap(object -> Blobs.locationsOf(object, bucket, metadata.uploads()).stream())
        .filter(Blobs::isLocation)
        .limit(RECORDS_TRIED)
        .anyMatch(blobs::exists);
  }
}
