package quarry.meta.namespace.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.FormatLevel;

/**
 * The table of every kind of row in a store. A kind's prefix is the first byte of its keys, and
 * also chooses its {@link RowScope}. No value may be empty.
 *
 * <p>To add a kind, add a line here and a class that lays out its keys and values. Write its rows
 * only from the format level that introduces it.
 */
@SuppressWarnings("ImmutableEnumChecker") // Codecs have no state.
public enum RowKind {
  // RowScope.VOTERS: 'A' to 'Z'.
  /** The answer to a write with an idempotency key, by generation and id. */
  ANSWER('I', Owner.CLUSTER, RowCodec.OPAQUE),

  // RowScope.DATA: 'a' to 'q'.
  BUCKET(Keys.BUCKET, Owner.BUCKET, new BucketCodec(), FormatLevel.FIRST),
  /** A bucket's owner and quotas, once it has been updated. */
  BUCKET_CONFIG('c', Owner.BUCKET, new BucketConfigs.Codec(), FormatLevel.THIRD),
  /** A bucket's opaque settings. They can be large, so they lie apart from what writes read. */
  BUCKET_SETTINGS('d', Owner.BUCKET, RowCodec.OPAQUE, FormatLevel.THIRD),
  /** Exists once a bucket's records may share blobs. */
  OBJECT_MODEL_MARK('e', Owner.BUCKET, RowCodec.OPAQUE, FormatLevel.THIRD),
  /** How many rows hold a blob, by its location. */
  BLOB_COUNT('f', Owner.CLUSTER, RowCodec.OPAQUE, FormatLevel.THIRD),
  /** An open multipart upload. */
  UPLOAD('g', Owner.BUCKET, new UploadRows.Codec(), FormatLevel.THIRD),
  /** A part, by its upload's id and its number. Copies in any bucket may come to share it. */
  PART('h', Owner.CLUSTER, RowCodec.OPAQUE, FormatLevel.THIRD),
  /** Which parts of a completed upload are used, and by how many objects. */
  PART_SET('i', Owner.CLUSTER, RowCodec.OPAQUE, FormatLevel.THIRD),
  /** Parts that are yet to be removed. It may outlast its bucket. */
  PART_REMOVAL('j', Owner.BUCKET, new UploadRows.RemovalCodec(), FormatLevel.THIRD),
  /** The same, until a {@link RemovalWait} ends. Searches read both kinds as one range. */
  WAITING_REMOVAL('k', Owner.BUCKET, new UploadRows.RemovalCodec(), FormatLevel.FOURTH),
  /** A version other than its key's current object, or a delete marker. */
  OLD_VERSION('l', Owner.BUCKET, new VersionRows.Codec(), FormatLevel.FOURTH),
  /** Where a key's null version lies among those. */
  NULL_VERSION('m', Owner.BUCKET, RowCodec.OPAQUE, FormatLevel.FOURTH),
  /** Exists once a bucket's versioning has been set, so that a copy of it needs format level 4. */
  VERSIONED_MARK('n', Owner.BUCKET, RowCodec.OPAQUE, FormatLevel.FOURTH),
  OBJECT(Keys.OBJECT, Owner.BUCKET, new ObjectCodec(), FormatLevel.FIRST),

  // RowScope.REPLICAS: 'r' to 'z'.
  /** Recent session events, by slot. */
  SESSION_JOURNAL('r', Owner.CLUSTER, RowCodec.OPAQUE),
  /** A write session, by id. */
  SESSION('s', Owner.CLUSTER, RowCodec.OPAQUE),
  /** A cluster-wide setting, by name. */
  SETTING('t', Owner.CLUSTER, RowCodec.OPAQUE),
  /** Exists while a bucket is marked complete. */
  COMPLETE_MARK('u', Owner.BUCKET, RowCodec.OPAQUE),
  /** A bucket's id, and its totals as last logged. A load from a backup works them out again. */
  BUCKET_USAGE('v', Owner.BUCKET, RowCodec.OPAQUE),
  /** How much is known of a bucket's deletes, and after that row how many markers it has. */
  DELETE_TRACKING('w', Owner.BUCKET, RowCodec.OPAQUE),
  /** A deleted key that an import must not bring back. */
  TOMBSTONE('x', Owner.BUCKET, RowCodec.OPAQUE),
  /** How far the totals are logged, and after that row the changes to them since, by payload. */
  USAGE_JOURNAL('y', Owner.CLUSTER, RowCodec.OPAQUE),
  /** The row that says where the replica stands, and after it the log's earlier eras, by index. */
  POSITION('z', Owner.CLUSTER, RowCodec.OPAQUE),

  /** Stands for every prefix that has no line above. Its rows are carried by their scope alone. */
  UNKNOWN(0, Owner.CLUSTER, RowCodec.OPAQUE, FormatLevel.NEWEST);

  /** Whom a row belongs to, which fixes how its key goes on after the prefix. */
  enum Owner {
    /** The bucket's name, and if it has many such rows, a zero byte and anything. */
    BUCKET,
    /** Anything. */
    CLUSTER
  }

  private static final RowKind[] BY_PREFIX = new RowKind[256];

  static {
    Arrays.fill(BY_PREFIX, UNKNOWN);
    for (RowKind kind : values()) {
      if (BY_PREFIX[kind.prefix] != UNKNOWN) {
        throw new IllegalStateException(kind + " has the prefix of " + BY_PREFIX[kind.prefix]);
      }
      BY_PREFIX[kind.prefix] = kind;
    }
  }

  private final byte prefix;
  private final Owner owner;
  private final RowCodec codec;
  private final int level;

  /** For a kind that never leaves its cluster. */
  RowKind(int prefix, Owner owner, RowCodec codec) {
    this(prefix, owner, codec, FormatLevel.UNKNOWN);
    if (RowScope.DATA.includes(first())) {
      throw new IllegalArgumentException("a kind of data must name its format level");
    }
  }

  RowKind(int prefix, Owner owner, RowCodec codec, int level) {
    this.level = level;
    this.prefix = (byte) prefix;
    this.owner = owner;
    this.codec = codec;
  }

  public static RowKind of(byte[] key) {
    return BY_PREFIX[key[0] & 0xFF];
  }

  /** Returns the name of the bucket that owns a row, or null if none does. */
  public static @Nullable String bucketOf(byte[] key) {
    return of(key).owner == Owner.BUCKET ? Keys.bucketOf(key).toString(US_ASCII) : null;
  }

  /** Returns the format level that a release must know to restore data of this kind. */
  public int level() {
    return level;
  }

  public boolean isRemoval() {
    return this == PART_REMOVAL || this == WAITING_REMOVAL;
  }

  public RowCodec codec() {
    return codec;
  }

  /** Returns the lowest key of this kind. */
  public byte[] first() {
    return Keys.first(prefix);
  }

  /** Returns the lowest key above those of this kind. */
  public byte[] end() {
    return Keys.end(prefix);
  }

  /** Returns the key of the row with this name, such as a bucket's only row of this kind. */
  public byte[] key(ByteString name) {
    return Keys.of(prefix, name);
  }

  /** Returns the key of one of a bucket's many rows of this kind. */
  public byte[] key(ByteString bucket, ByteString name) {
    return Keys.inBucket(prefix, bucket, name);
  }

  /** Returns the key of the row with this number. */
  public byte[] key(long number) {
    return Keys.numbered(prefix, number);
  }
}
