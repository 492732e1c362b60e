package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.Attributes;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Rename;

/** Stores a second record for an object's data, in any bucket. The pipeline counts its holders. */
final class CopyChange implements ObjectChange {
  /**
   * The user metadata in which a store records the state of one object, and the entry by which it
   * says that no header is missing. Other recorded headers describe the data, which a copy shares.
   */
  private static final Pattern OF_ONE_OBJECT =
      Pattern.compile(
          ":(headers|x-amz-(object-lock-.*|version-id|replication-status|restore|archive-status"
              + "|expiration|tagging-count|website-redirect-location))");

  private final Copy copy;
  private final Rename conditions;
  private final RowKey sourceBucket;
  private final ObjectRow source;
  private final ObjectRow target;
  private final BlobSharing from;
  private final BlobSharing to;
  private final boolean sharesBlob;

  /** Null for the current object. */
  private final @Nullable Long sourceVersion;

  CopyChange(ByteString bucket, Copy copy) {
    this(bucket, copy, true);
  }

  /** Without {@code sharesBlob}, the source's record must hold all of its data. */
  CopyChange(ByteString bucket, Copy copy, boolean sharesBlob) {
    this.sharesBlob = sharesBlob;
    ByteString fromBucket = copy.hasFromBucket() ? copy.getFromBucketBytes() : bucket;
    this.copy = copy;
    this.sourceVersion = copy.hasVersionId() ? copy.getVersionId() : null;
    this.conditions = Writes.asRename(copy);
    this.sourceBucket = new RowKey(Keys.bucket(fromBucket));
    this.source = new ObjectRow(fromBucket, copy.getKey());
    this.target = new ObjectRow(bucket, copy.getTo());
    this.from = new BlobSharing(fromBucket);
    this.to = new BlobSharing(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    reads.shared(sourceBucket);
    source.declareShared(reads);
    target.declare(reads);
    from.declare(reads);
    to.declare(reads);
  }

  @Override
  public void readAhead(Transaction txn) {
    txn.readTogether(
        List.<Runnable>of(() -> source.get(txn, sourceVersion), () -> target.readToReplace(txn)),
        Runnable::run);
  }

  @Override
  public long versionFlags(Transaction txn) {
    return VersionOutcomes.ofNewVersion(target, txn);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) throws WriteRefusal {
    if (txn.get(sourceBucket) == null) {
      return ErrorCode.NO_SUCH_BUCKET;
    }
    byte[] stored = source.getObject(txn, sourceVersion);
    ErrorCode error = Conditions.check(conditions, stored, target.get(txn));
    if (stored == null || error != ErrorCode.OK) {
      return error;
    }
    ObjectRecord original = Records.decode(stored).toBuilder().clearPlacedMs().build();
    ObjectRecord record = Writes.copied(copy, isInPlace() ? original : asNewObject(original));
    if (!sharesBlob && !isInPlace()) {
      record = record.toBuilder().clearLocation().build();
    }
    if (!Attributes.fit(record)) {
      throw new WriteRefusal(ErrorCode.INVALID_ARGUMENT, Attributes.NO_ROOM);
    }
    if (copy.hasStorageClass() && !StorageClasses.OF_S3.contains(StorageClasses.of(record))) {
      KnownClasses.require(txn.settings(), record.getStorageClass());
    }
    if ((!record.getLocation().isEmpty() || record.getUploadId() != 0) && !isInPlace()) {
      share(txn);
    }
    target.put(txn, Records.encode(record, version, txn.timeMs()));
    return ErrorCode.OK;
  }

  private boolean isInPlace() {
    return source.isSameAs(target) && sourceVersion == null;
  }

  private static ObjectRecord asNewObject(ObjectRecord source) {
    List<MetadataEntry> kept =
        source.getUserMetadataList().stream()
            .filter(entry -> !OF_ONE_OBJECT.matcher(entry.getName()).matches())
            .toList();
    return source.toBuilder().clearUserMetadata().addAllUserMetadata(kept).build();
  }

  private void share(Transaction txn) throws WriteRefusal {
    if (from.countsBlobs(txn) != to.countsBlobs(txn)) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "only one of the two buckets has countBlobs, so the blob would be freed while the other"
              + " still holds it; copy the data instead");
    }
    from.begin(txn);
    to.begin(txn);
  }

  @Override
  public int bytes() {
    return source.keyBytes() + target.keyBytes() + copy.getSerializedSize();
  }

  @Override
  public long touch() {
    return conditions.getIfVersion();
  }
}
