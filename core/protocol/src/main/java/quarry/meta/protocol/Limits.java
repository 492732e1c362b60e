package quarry.meta.protocol;

import java.time.Duration;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.ListVersions;

/** The limits that callers can see. A request past one is refused and changes nothing. */
public final class Limits {
  /** As in S3. */
  public static final int BUCKET_BYTES = 63;

  /** As in S3. */
  public static final int KEY_BYTES = 1024;

  /**
   * Of a prefix, delimiter, glob or start-after. Clients probe for a directory under the longest
   * key.
   */
  public static final int LIST_TERM_BYTES = 2 * KEY_BYTES;

  /** Of a continuation token or scan position, which holds a bucket and a key in encoded form. */
  public static final int TOKEN_BYTES = 8 * KEY_BYTES;

  /** Of a node's or a cluster's id, and of a credential's name or key id. */
  public static final int ID_BYTES = 128;

  /** The end of the year 9999, the last time that ISO 8601 and HTTP dates can carry. */
  public static final long TIME_MS = 253_402_300_799_999L;

  /** Room for a hex SHA-512. */
  public static final int ETAG_BYTES = 128;

  public static final int STORAGE_CLASS_BYTES = 64;

  /** Besides S3's. Each is a line on some bill. */
  public static final int STORAGE_CLASSES = 5000;

  /** Of those, how many the survey after an upgrade may add. The rest are left to admins. */
  public static final int SURVEYED_CLASSES = 4000;

  public static final int LOCATION_BYTES = 1024;

  /** Room for the longest type and subtype that RFC 6838 allows, and as much for parameters. */
  public static final int CONTENT_TYPE_BYTES = 512;

  /** Names and values together, as in S3. */
  public static final int USER_METADATA_BYTES = 2048;

  /** The tags and lengths of its entries, which are most when the names are shortest. */
  public static final int METADATA_FRAMING_BYTES = 2 * USER_METADATA_BYTES + 256;

  /**
   * Room for S3's ten tags at full length. They take the room that the framing of metadata rarely
   * needs, so no record is larger for them.
   */
  public static final int ATTRIBUTES_BYTES = 4096;

  /** Enough for markers and commit files. Larger data belongs in Quarry. */
  public static final int INLINE_BODY_BYTES = 4096;

  /** Of one upload, as in S3. */
  public static final int PARTS = 10_000;

  /** Open at once for one key. A scan's page holds them all. */
  public static final int UPLOADS_PER_KEY = 1000;

  /** Operations in a batch, and keys in a many-key stat. */
  public static final int BATCH_KEYS = 1000;

  /** A write of this many keys is a bulk write, which others may pass. */
  public static final int BULK_KEYS = 32;

  /** As in S3. */
  public static final int PAGE_KEYS = 1000;

  /** A page of whole records ends with the first that begins past this. */
  public static final int FULL_PAGE_BYTES = 1 << 20;

  public static final int PAGE_BUCKETS = 10_000;

  /** The same with their owners, quotas and totals. */
  public static final int DETAILED_PAGE_BUCKETS = 1000;

  public static final int OWNER_BYTES = 256;

  /** In an update of a bucket, it removes the quota. */
  public static final long NO_QUOTA = -1;

  /** The names and values of one bucket's opaque settings. S3 allows a policy of 20 KB. */
  public static final int BUCKET_SETTINGS_BYTES = 32 << 10;

  /** How many opaque settings one bucket may have. */
  public static final int BUCKET_SETTINGS = 64;

  /** The page that a caller may ask for to have every bucket at one index: under 8 MB. */
  public static final int LONG_PAGE_BUCKETS = 100_000;

  /** How long after its request arrived a JSON or S3 write may be decided, a failover included. */
  public static final Duration HTTP_WRITE_TIME = Duration.ofSeconds(5);

  /** Holds a full batch of the largest records. */
  public static final int REQUEST_BYTES = 16 << 20;

  /** Holds the largest entry that any release has logged: a full batch of renames. */
  public static final int FRAME_BYTES = 64 << 20;

  /** What a change is taken to weigh besides its key and records: its objects, tags and author. */
  public static final int CHANGE_OVERHEAD_BYTES = 256;

  /**
   * The most that one write's changes may weigh: their keys, their old and new records, and their
   * overhead. Every reader of the log holds them all at once.
   */
  public static final int WRITE_WEIGHT = 12 << 20;

  /** The same for a log entry. Releases up to 0.2.0 logged entries of over twice this. */
  public static final int ENTRY_WEIGHT = WRITE_WEIGHT + (1 << 20);

  /** Into which a scan can be cut, to be read in parallel. */
  public static final int SCAN_RANGES = 1024;

  /** The same for one prefix. Finding each split takes up to a millisecond. */
  public static final int PREFIX_RANGES = 64;

  /** The most groups of listeners that own key ranges, and so the most nodes a client routes to. */
  public static final int OWNER_GROUPS = 24;

  /** The most that a page of a summary or of a filtered listing reads: a few milliseconds. */
  public static final int EXAMINED_KEYS = 65_536;

  /** On one native connection. With this many, the node stops reading from it. */
  public static final int REQUESTS_IN_FLIGHT = 8192;

  /** Writes of one session whose outcomes the cluster remembers. */
  public static final int UNSETTLED_WRITES = 131_072;

  /** With room for its numbers and tags. */
  public static final int LISTED_RECORD_BYTES = KEY_BYTES + ETAG_BYTES + STORAGE_CLASS_BYTES + 128;

  public static final int FULL_RECORD_BYTES =
      LISTED_RECORD_BYTES
          + CONTENT_TYPE_BYTES
          + LOCATION_BYTES
          + USER_METADATA_BYTES
          + METADATA_FRAMING_BYTES
          + INLINE_BODY_BYTES;

  private static final int DEFAULT_SCAN_PAGE_BYTES = 256 << 10;

  /** Bounds how long one page holds a thread and a connection. */
  private static final int MAX_SCAN_PAGE_BYTES = 4 << 20;

  /** The longest that a node keeps a pin which nobody uses. */
  public static final Duration MAX_PIN_LEASE = Duration.ofMinutes(10);

  public static final Duration DEFAULT_PIN_LEASE = Duration.ofMinutes(1);

  /** For a caller that wants only a pin's reply. A node gives that even if it has no room. */
  public static final Duration MIN_PIN_LEASE = Duration.ofMillis(1);

  private Limits() {}

  /** The lease that a node grants. Less than a millisecond asks for the default. */
  public static Duration pinLease(Duration asked) {
    if (asked.compareTo(MAX_PIN_LEASE) > 0) {
      return MAX_PIN_LEASE;
    }
    return asked.toMillis() == 0 ? DEFAULT_PIN_LEASE : asked;
  }

  static {
    long batchBytes = (long) BATCH_KEYS * FULL_RECORD_BYTES;
    require(batchBytes <= REQUEST_BYTES, "a request must hold a full batch");
    require(3 * batchBytes < FRAME_BYTES, "a frame must hold a batch's old and new records");
    int deleteWeight = CHANGE_OVERHEAD_BYTES + BUCKET_BYTES + FULL_RECORD_BYTES - INLINE_BODY_BYTES;
    int tombstoneWeight = CHANGE_OVERHEAD_BYTES + BUCKET_BYTES + KEY_BYTES + 32;
    require(
        BATCH_KEYS * (deleteWeight + tombstoneWeight) <= WRITE_WEIGHT,
        "no batch of deletes may be too heavy");
    require(MAX_SCAN_PAGE_BYTES + FULL_RECORD_BYTES < FRAME_BYTES, "a frame must hold a page");
  }

  /** States how two limits relate, so that a node does not start if they disagree. */
  public static void require(boolean holds, String relation) {
    if (!holds) {
      throw new IllegalArgumentException("limits disagree: " + relation);
    }
  }

  /** The size at which a scan's page ends, given its unsigned {@code max_bytes}. */
  public static int scanPageBytes(int asked) {
    return asked == 0
        ? DEFAULT_SCAN_PAGE_BYTES
        : (int) Math.min(Integer.toUnsignedLong(asked), MAX_SCAN_PAGE_BYTES);
  }

  /** The most entries that a listing's page gets. */
  public static int pageKeys(ListObjects list) {
    return list.hasMaxKeys() ? pageKeys(list.getMaxKeys()) : PAGE_KEYS;
  }

  public static int pageUploads(ListUploads list) {
    return list.hasMaxUploads() ? pageKeys(list.getMaxUploads()) : PAGE_KEYS;
  }

  public static int pageVersions(ListVersions list) {
    return list.hasMaxKeys() ? pageKeys(list.getMaxKeys()) : PAGE_KEYS;
  }

  public static int pageParts(ListParts list) {
    return list.hasMaxParts() ? pageKeys(list.getMaxParts()) : PAGE_KEYS;
  }

  static int pageKeys(int maxKeys) {
    return (int) Math.min(Integer.toUnsignedLong(maxKeys), PAGE_KEYS);
  }

  /** The most buckets that a listing's page gets. */
  public static int pageBuckets(ListBuckets list) {
    int asked = pageBuckets(list.getMaxBuckets());
    return list.getDetails() ? Math.min(asked, DETAILED_PAGE_BUCKETS) : asked;
  }

  public static int pageBuckets(int asked) {
    return asked == 0
        ? PAGE_BUCKETS
        : (int) Math.min(Integer.toUnsignedLong(asked), LONG_PAGE_BUCKETS);
  }
}
