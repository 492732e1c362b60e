package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.OpaqueSettings;
import quarry.meta.protocol.wire.StoredRow;
import quarry.meta.protocol.wire.Versioning;

/**
 * The rows of {@link RowScope#DATA} that are neither buckets nor objects. Scans, the change stream,
 * backups and archives carry them as {@link StoredRow}s, whatever their kinds.
 */
public final class OtherRows {
  /** Every prefix that such a row can have, in order. */
  public static final List<Byte> PREFIXES =
      IntStream.rangeClosed(0, Byte.MAX_VALUE)
          .mapToObj(prefix -> (byte) prefix)
          .filter(prefix -> include(Keys.first(prefix)))
          .toList();

  private OtherRows() {}

  public static boolean include(byte[] key) {
    return key[0] != Keys.OBJECT && key[0] != Keys.BUCKET && RowScope.DATA.includes(key);
  }

  /**
   * Returns a bucket with only its name and what this row says of it, which is its config, its
   * settings or its mark. Null for a row of any other kind.
   */
  public static @Nullable BucketRecord asBucket(StoredRow row)
      throws InvalidProtocolBufferException {
    byte[] key = row.getKey().toByteArray();
    BucketRecord.Builder bucket = BucketRecord.newBuilder();
    if (RowKind.of(key) == RowKind.BUCKET_CONFIG) {
      bucket.setConfig(BucketConfig.parseFrom(row.getValue()));
    } else if (RowKind.of(key) == RowKind.BUCKET_SETTINGS) {
      bucket.putAllSettings(OpaqueSettings.parseFrom(row.getValue()).getSettingsMap());
    } else if (RowKind.of(key) == RowKind.OBJECT_MODEL_MARK) {
      bucket.setObjectModel(true);
    } else {
      return null;
    }
    return bucket.setNameBytes(Keys.bucketOf(key)).build();
  }

  /** Returns the rows that {@link #asBucket} reads, as deletes where the bucket has none. */
  public static List<StoredRow> ofBucket(BucketRecord bucket) {
    ByteString name = bucket.getNameBytes();
    return List.of(
        toWire(BucketConfigs.key(name).bytes(), bucket.getConfig().toByteArray()),
        toWire(
            BucketConfigs.settingsKey(name).bytes(),
            BucketConfigs.encodeSettings(bucket.getSettingsMap())),
        toWire(BlobRows.markKey(name).bytes(), bucket.getObjectModel() ? BlobRows.mark() : null),
        toWire(
            VersionRows.markKey(name).bytes(),
            bucket.getConfig().getVersioning() == Versioning.UNVERSIONED
                ? null
                : VersionRows.mark()));
  }

  /** Returns an open upload with its bucket and key. Null for a row of any other kind. */
  public static @Nullable BucketObjects asUpload(StoredRow row) {
    byte[] key = row.getKey().toByteArray();
    return kindOf(row) != RowKind.UPLOAD
        ? null
        : BucketObjects.newBuilder()
            .setBucketBytes(Keys.bucketOf(key))
            .addObjects(
                UploadRows.show(row.getValue().toByteArray()).setKey(NumberedKeys.keyOf(key)))
            .build();
  }

  /**
   * Returns an old version or a delete marker with its bucket and key. Null for a row of any other
   * kind.
   */
  public static @Nullable BucketObjects asOldVersion(StoredRow row) {
    byte[] key = row.getKey().toByteArray();
    return kindOf(row) != RowKind.OLD_VERSION
        ? null
        : BucketObjects.newBuilder()
            .setBucketBytes(Keys.bucketOf(key))
            .addObjects(
                Records.decode(row.getValue().toByteArray()).toBuilder()
                    .setKey(NumberedKeys.keyOf(key)))
            .build();
  }

  /** Unlike {@link #asUpload}, it also takes a row's delete. */
  public static boolean isUploadRow(StoredRow row) {
    return kindOf(row) == RowKind.UPLOAD;
  }

  public static boolean isPart(StoredRow row) {
    return kindOf(row) == RowKind.PART;
  }

  /**
   * Returns the location that a row counts, unless the leader will search for other holders before
   * it announces the blob. Empty for any other row.
   */
  public static ByteString trustedLocation(StoredRow row) {
    return kindOf(row) == RowKind.BLOB_COUNT && !BlobRows.needsProof(row.getValue().toByteArray())
        ? row.getKey().substring(1)
        : ByteString.EMPTY;
  }

  /** Whether it is a part or a {@link PartRows.PartSet}. */
  public static boolean isOfParts(StoredRow row) {
    return isPart(row) || kindOf(row) == RowKind.PART_SET;
  }

  /**
   * Whether it only keeps track of other rows, so that a cluster that is given those needs none.
   */
  public static boolean isDerived(StoredRow row) {
    return kindOf(row) == RowKind.BLOB_COUNT
        || kindOf(row) == RowKind.NULL_VERSION
        || kindOf(row) == RowKind.VERSIONED_MARK
        || kindOf(row).isRemoval();
  }

  private static RowKind kindOf(StoredRow row) {
    return RowKind.of(row.getKey().toByteArray());
  }

  /** Returns a row, or with no value its delete. It shares both arrays. */
  public static StoredRow toWire(byte[] key, byte @Nullable [] value) {
    StoredRow.Builder row = StoredRow.newBuilder().setKey(UnsafeByteOperations.unsafeWrap(key));
    return (value == null ? row : row.setValue(UnsafeByteOperations.unsafeWrap(value))).build();
  }
}
