package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.BucketUsage;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.codec.VersionRows;
import quarry.meta.namespace.write.KeyRange;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;

/** The rows that one bucket has besides its own: its marks, usage, configuration and settings. */
final class BucketAttachments {
  private final ByteString bucket;
  private final Completeness completeness;
  private final RowKey usage;
  private final RowKey config;
  private final RowKey settings;
  private final RowKey versioned;
  private final BlobSharing sharing;

  BucketAttachments(ByteString bucket) {
    this.bucket = bucket;
    this.sharing = new BlobSharing(bucket);
    this.completeness = new Completeness(bucket);
    this.usage = BucketUsage.key(bucket);
    this.versioned = VersionRows.markKey(bucket);
    this.config = BucketConfigs.key(bucket);
    this.settings = BucketConfigs.settingsKey(bucket);
  }

  /** Declares what an update reads. */
  void declare(ReadSet reads, UpdateBucket update) {
    completeness.declare(reads, update);
    if (changesConfig(update) || update.getIfId() != 0) {
      reads.unlocked(usage);
      reads.unlocked(config);
    }
    if (update.getSettingsCount() > 0) {
      reads.unlocked(settings);
    }
    if (update.hasCountBlobs() || update.getObjectModel() || setsVersioning(update)) {
      sharing.declare(reads);
      reads.unlocked(versioned);
    }
  }

  /** Declares what {@link #delete} reads. */
  void declareAll(ReadSet reads) {
    all().forEach(reads::unlocked);
  }

  void create(Transaction txn, UpdateBucket initial) throws WriteRefusal {
    long id = txn.newVersion();
    txn.put(usage, BucketUsage.ofNewBucket(id).encode());
    sharing.onBucketCreated(txn);
    write(txn, id, initial);
    completeness.write(txn, initial, /* isNew= */ true);
  }

  ErrorCode update(Transaction txn, UpdateBucket update) throws WriteRefusal {
    if (update.getIfId() != 0 && txn.usage(bucket).id() != update.getIfId()) {
      return ErrorCode.PRECONDITION_FAILED;
    } else if (update.hasCountBlobs()
        && update.getCountBlobs() != sharing.countsBlobs(txn)
        && !isEmpty(txn)) {
      return ErrorCode.BUCKET_NOT_EMPTY;
    }
    write(txn, changesConfig(update) ? idForUpdate(txn, update) : 0, update);
    completeness.write(txn, update, /* isNew= */ false);
    return ErrorCode.OK;
  }

  boolean hasOwnerOrQuota(Transaction txn) {
    BucketConfig now = BucketConfigs.decode(txn.get(config));
    return !now.getOwner().isEmpty() || now.hasQuotaBytes() || now.hasQuotaObjects();
  }

  boolean isEmpty(Transaction txn) {
    return txn.range(KeyRange.withPrefix(Keys.object(bucket, ByteString.EMPTY)), 1).isEmpty()
        && (!sharing.hasBegun(txn)
            || txn.range(KeyRange.withPrefix(UploadRows.start(bucket, ByteString.EMPTY)), 1)
                .isEmpty())
        && (txn.get(versioned) == null
            || txn.range(KeyRange.withPrefix(VersionRows.start(bucket, ByteString.EMPTY)), 1)
                .isEmpty());
  }

  void delete(Transaction txn) {
    sharing.onBucketDeleted(txn);
    all().forEach(txn::delete);
  }

  private List<RowKey> all() {
    return List.of(
        completeness.row(), usage, config, settings, BlobRows.markKey(bucket), versioned);
  }

  /** Gives the bucket an id if it has none yet. */
  private long idForUpdate(Transaction txn, UpdateBucket update) throws WriteRefusal {
    BucketUsage now = txn.usage(bucket);
    boolean setsQuota =
        (update.hasQuotaBytes() && update.getQuotaBytes() != Limits.NO_QUOTA)
            || (update.hasQuotaObjects() && update.getQuotaObjects() != Limits.NO_QUOTA);
    if (setsQuota && !now.isCounted()) {
      throw new WriteRefusal(
          ErrorCode.UNAVAILABLE,
          "the leader is still counting this bucket after the upgrade; set its quota once it has"
              + " totals");
    } else if (now.id() != 0) {
      return now.id();
    }
    long id = txn.newVersion();
    txn.put(usage, now.withId(id).encode());
    return id;
  }

  private void write(Transaction txn, long id, UpdateBucket update) throws WriteRefusal {
    txn.skipVersionsThrough(update.getReserveVersionIds());
    if (update.getCountBlobs() || update.getObjectModel() || setsVersioning(update)) {
      sharing.begin(txn);
    }
    if (setsVersioning(update) && txn.get(versioned) == null) {
      txn.put(versioned, VersionRows.mark());
    }
    if (update.getSettingsCount() > 0) {
      mergeSettings(txn, update.getSettingsMap());
    }
    if (changesConfig(update)) {
      BucketConfig.Builder next = BucketConfigs.decode(txn.get(config)).toBuilder();
      next.setId(id).setVersion(next.getVersion() + 1);
      txn.put(config, BucketConfigs.updated(next, update).toByteArray());
    }
  }

  private void mergeSettings(Transaction txn, Map<String, ByteString> changes) throws WriteRefusal {
    Map<String, ByteString> merged = new TreeMap<>(BucketConfigs.decodeSettings(txn.get(settings)));
    merged.putAll(changes);
    merged.values().removeIf(ByteString::isEmpty);
    int bytes =
        merged.entrySet().stream()
            .mapToInt(
                each -> ByteString.copyFromUtf8(each.getKey()).size() + each.getValue().size())
            .sum();
    if (merged.size() > Limits.BUCKET_SETTINGS || bytes > Limits.BUCKET_SETTINGS_BYTES) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "the bucket would have %d settings of %d bytes; the limits are %d and %d"
              .formatted(
                  merged.size(), bytes, Limits.BUCKET_SETTINGS, Limits.BUCKET_SETTINGS_BYTES));
    } else if (merged.isEmpty()) {
      txn.delete(settings);
    } else {
      txn.put(settings, BucketConfigs.encodeSettings(merged));
    }
  }

  private static boolean setsVersioning(UpdateBucket update) {
    return update.getVersioning() != Versioning.UNVERSIONED;
  }

  private static boolean changesConfig(UpdateBucket update) {
    return update.hasOwner()
        || setsVersioning(update)
        || update.hasCountBlobs()
        || update.hasQuotaBytes()
        || update.hasQuotaObjects()
        || update.getSettingsCount() > 0;
  }
}
