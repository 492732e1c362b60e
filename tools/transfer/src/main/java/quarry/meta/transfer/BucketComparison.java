package quarry.meta.transfer;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How one bucket's keys compare with an inventory. Each key counts once. Not thread-safe. */
public final class BucketComparison {
  private final String bucket;

  /** When its inventory began. */
  final long asOfMs;

  /** The earliest time that the log can have given to a write since then. */
  final long sinceMs;

  boolean keepsVersions;

  long versionsNotKept;
  private @Nullable BucketComparison ofOldVersions;

  long same;
  long changed;
  long different;
  long undecided;
  long withoutContentType;

  // What only a cut-over refuses.
  long withoutDetails;
  long withoutData;
  long withoutHeaders;
  long oldVersions;

  BucketComparison(String bucket, long asOfMs, long sinceMs) {
    this.sinceMs = sinceMs;
    this.asOfMs = asOfMs;
    this.bucket = bucket;
  }

  BucketComparison ofOldVersions() {
    if (ofOldVersions == null) {
      ofOldVersions = new BucketComparison(bucket, asOfMs, sinceMs);
      ofOldVersions.keepsVersions = true;
    }
    return ofOldVersions;
  }

  /** The same counts for old versions and delete markers, if any were compared. */
  public Optional<BucketComparison> versions() {
    return Optional.ofNullable(ofOldVersions);
  }

  /** The inventory's old versions, if the bucket keeps none. */
  public long versionsNotKept() {
    return versionsNotKept;
  }

  /** Whether nothing differs or is undecided, among its objects or its old versions. */
  public boolean agrees() {
    return different + undecided == 0 && (ofOldVersions == null || ofOldVersions.agrees());
  }

  public String bucket() {
    return bucket;
  }

  /** The keys whose records agree with the inventory. */
  public long same() {
    return same;
  }

  /** The keys that differ only because of writes since the inventory began. */
  public long changed() {
    return changed;
  }

  /** The keys that really differ. */
  public long different() {
    return different;
  }

  /** The keys that could not be judged. */
  public long undecided() {
    return undecided;
  }

  /** How many records have no content type, which suggests that no headers were recorded. */
  public long withoutContentType() {
    return withoutContentType;
  }
}
