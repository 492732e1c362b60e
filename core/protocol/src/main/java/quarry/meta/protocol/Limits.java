package quarry.meta.protocol;

/** The limits that callers can see. A request past one is refused and changes nothing. */
public final class Limits {
  /** As in S3. */
  public static final int KEY_BYTES = 1024;

  /** Of a prefix, delimiter or start-after. Clients probe for a directory under the longest key. */
  public static final int LIST_TERM_BYTES = 2 * KEY_BYTES;

  /** Of a continuation token or scan position, which holds a bucket and a key in encoded form. */
  public static final int TOKEN_BYTES = 8 * KEY_BYTES;

  /** Of a node's or a cluster's id. */
  public static final int ID_BYTES = 128;

  /** The end of the year 9999, the last time that ISO 8601 and HTTP dates can carry. */
  public static final long TIME_MS = 253_402_300_799_999L;

  /** Room for a hex SHA-512. */
  public static final int ETAG_BYTES = 128;

  public static final int STORAGE_CLASS_BYTES = 64;

  /** Besides S3's. Each is a line on some bill. */
  public static final int STORAGE_CLASSES = 1000;

  public static final int LOCATION_BYTES = 1024;

  /** Room for the longest type and subtype that RFC 6838 allows, and as much for parameters. */
  public static final int CONTENT_TYPE_BYTES = 512;

  /** Names and values together, as in S3. */
  public static final int USER_METADATA_BYTES = 2048;

  /** Enough for markers and commit files. Larger data belongs in Quarry. */
  public static final int INLINE_BODY_BYTES = 4096;

  /** Operations in a batch, and keys in a many-key stat. */
  public static final int BATCH_KEYS = 1000;

  /** As in S3. */
  public static final int PAGE_KEYS = 1000;

  /** A page of whole records ends with the first that begins past this. */
  public static final int FULL_PAGE_BYTES = 1 << 20;

  public static final int PAGE_BUCKETS = 10_000;

  /** Holds a full batch of the largest records. */
  public static final int REQUEST_BYTES = 16 << 20;

  /** Holds the largest log entry, with both the old and the new records of a full batch. */
  public static final int FRAME_BYTES = 64 << 20;

  private static final int DEFAULT_SCAN_PAGE_BYTES = 256 << 10;

  /** Bounds how long one page holds a thread and a connection. */
  private static final int MAX_SCAN_PAGE_BYTES = 4 << 20;

  private Limits() {}

  /** The size at which a scan's page ends, given its unsigned {@code max_bytes}. */
  public static int scanPageBytes(int asked) {
    return asked == 0
        ? DEFAULT_SCAN_PAGE_BYTES
        : (int) Math.min(Integer.toUnsignedLong(asked), MAX_SCAN_PAGE_BYTES);
  }
}
