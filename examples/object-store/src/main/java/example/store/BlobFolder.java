package example.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Session;

/**
 * Tells a bucket's folder from another bucket's, and from the mount point that stands in its place
 * while its volume is away. The folder has a mark that names the cluster and the bucket.
 * Thread-safe.
 */
final class BlobFolder {
  private static final String SETTING = "object-store/";
  private static final int RECORDS_TRIED = 1000;

  private final Session metadata;
  private final String bucket;
  private final Blobs blobs;
  private volatile boolean isPrefixRecorded;

  BlobFolder(Session metadata, String bucket, Blobs blobs) {
    this.metadata = metadata;
    this.bucket = bucket;
    this.blobs = blobs;
  }

  /**
   * Marks the folder as this bucket's, unless it is another's or lacks its blobs. The mark's
   * further lines adopt the blobs that the bucket had in earlier clusters.
   */
  void init() throws IOException {
    requireNoOtherOwner(blobs.readMark());
    if (locations().noneMatch(blobs::exists) && locations().findAny().isPresent()) {
      throw new IOException(
          "the folder holds no blob of the objects in "
              + bucket
              + "; mount its volume, or delete those objects");
    }
    recordPrefix();
    List<String> earlier =
        recordedPrefixes().stream().filter(each -> !each.equals(ownPrefix())).toList();
    blobs.mark((owner() + "\n" + String.join("\n", earlier)).strip());
  }

  /**
   * Whether the folder is this bucket's. One without a mark is accepted, and marked, only if it
   * holds the objects' blobs: an empty folder looks just like a mount point.
   */
  boolean recognize() throws IOException {
    Optional<String> mark = blobs.readMark();
    requireNoOtherOwner(mark);
    if (mark.isEmpty() && holdsEveryBlobTried()) {
      blobs.mark(owner());
      return true;
    }
    return mark.isPresent();
  }

  void require() throws IOException {
    if (!recognize()) {
      throw blobs.unmarked();
    }
    recordPrefix();
  }

  /**
   * How the names of this store's blobs begin. Other files may belong to a store that is moving in,
   * whose records are yet to come or lie in another bucket.
   */
  String ownPrefix() {
    return "blob-" + UUID.nameUUIDFromBytes(owner().getBytes(UTF_8)) + "-";
  }

  /** Returns {@link #ownPrefix}, and the earlier ones that {@link #init} has adopted. */
  List<String> sweptPrefixes() throws IOException {
    Stream<String> adopted =
        blobs.readMark().orElse("").lines().skip(1).filter(line -> !line.isBlank());
    return Stream.concat(Stream.of(ownPrefix()), adopted).distinct().toList();
  }

  /** The marks of release 0.3.0 are empty, and name no owner. */
  private void requireNoOtherOwner(Optional<String> mark) throws IOException {
    String named = mark.flatMap(text -> text.lines().findFirst()).orElse("");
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

  /** A backup keeps a bucket's settings, and so tells a restored cluster what the prefix was. */
  private void recordPrefix() {
    if (!isPrefixRecorded && !recordedPrefixes().contains(ownPrefix())) {
      metadata.updateBucket(
          bucket,
          BucketUpdate.of().setting(SETTING + ownPrefix(), ByteString.copyFromUtf8(bucket)));
    }
    isPrefixRecorded = true;
  }

  /** Leaves out those that came with another bucket's settings. */
  private List<String> recordedPrefixes() {
    return metadata.describeBucket(bucket).value().settings().entrySet().stream()
        .filter(each -> each.getKey().matches(SETTING + "blob-[0-9a-f-]{36}-"))
        .filter(each -> each.getValue().toStringUtf8().equals(bucket))
        .map(each -> each.getKey().substring(SETTING.length()))
        .toList();
  }

  /** One blob is no proof, since release 0.2.0 may have written it on the mount point. */
  private boolean holdsEveryBlobTried() {
    List<String> tried = locations().limit(RECORDS_TRIED).toList();
    List<String> missing = tried.stream().filter(location -> !blobs.exists(location)).toList();
    // A blob may be missing because its object has just gone.
    return missing.size() < tried.size()
        && (missing.isEmpty() || locations().limit(RECORDS_TRIED).noneMatch(missing::contains));
  }

  /** An upload is no proof: a write that loses its volume leaves its blob on the mount point. */
  private Stream<String> locations() {
    return metadata
        .listAll(ListQuery.of(bucket).fullRecords())
        .objects()
        .flatMap(object -> Blobs.locationsOf(object, bucket, metadata.uploads()).stream())
        .filter(Blobs::isLocation);
  }
}
