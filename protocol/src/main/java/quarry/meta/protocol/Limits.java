package quarry.meta.protocol;

/** The limits that callers can see. A request past one is refused and changes nothing. */
public final class Limits {
  /** As in S3. */
  public static final int KEY_BYTES = 1024;

  /** Room for a hex SHA-512. */
  public static final int ETAG_BYTES = 128;

  public static final int STORAGE_CLASS_BYTES = 64;
  public static final int LOCATION_BYTES = 1024;

  /** Names and values together, as in S3. */
  public static final int USER_METADATA_BYTES = 2048;

  /** Enough for markers and commit files. Larger data belongs in Quarry. */
  public static final int INLINE_BODY_BYTES = 4096;

  /** Operations in a batch, and keys in a many-key stat. */
  public static final int BATCH_KEYS = 1000;

  /** As in S3. */
  public static final int PAGE_KEYS = 1000;

  public static final int PAGE_BUCKETS = 10_000;

  /** Holds a full batch of the largest records. */
  public static final int REQUEST_BYTES = 16 << 20;

  /** Holds the largest log entry, with both the old and the new records of a full batch. */
  public static final int FRAME_BYTES = 64 << 20;

  private Limits() {}
}
