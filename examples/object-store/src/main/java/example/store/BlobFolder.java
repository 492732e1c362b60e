package example.store;

import java.io.IOException;
import java.util.List;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Session;

/**
 * Tells a bucket's folder from the mount point that stands in its place while its volume is away. A
 * folder is marked once it is known. Until then it is known by its blobs. Thread-safe.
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

  /**
   * Whether it is shown to be the bucket's. No records do not show that: their blobs may remain.
   */
  boolean recognize() throws IOException {
    return blobs.isMarked() || recognize(someLocations());
  }

  /** A writer may also begin a new folder, if no object has its blob elsewhere. */
  void requireForWriting() throws IOException {
    if (blobs.isMarked()) {
      return;
    }
    List<String> locations = someLocations();
    if (locations.isEmpty()) {
      blobs.mark();
    } else if (!recognize(locations)) {
      blobs.requireMark();
    }
  }

  private boolean recognize(List<String> locations) throws IOException {
    // A blob with no object is weaker proof: a write that lost its volume leaves one for a moment.
    boolean holdsABlob =
        locations.isEmpty() ? blobs.hasOwn() : locations.stream().anyMatch(blobs::exists);
    if (holdsABlob) {
      blobs.mark();
    }
    return holdsABlob;
  }

  private List<String> someLocations() {
    return metadata
        .listAll(ListQuery.of(bucket).fullRecords())
        .objects()
        .filter(object -> !object.key().startsWith(ObjectStore.UPLOADS))
        .map(object -> object.location().toStringUtf8())
        .filter(Blobs::isLocation)
        .limit(RECORDS_TRIED)
        .toList();
  }
}
