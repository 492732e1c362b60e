package quarry.meta.client;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;

/** The settings that {@link Session#updateBucket} is to change. Immutable. */
public final class BucketUpdate {
  final UpdateBucket wire;

  private BucketUpdate(UpdateBucket wire) {
    this.wire = wire;
  }

  /** An update that names no setting yet. */
  public static BucketUpdate of() {
    return new BucketUpdate(UpdateBucket.getDefaultInstance());
  }

  /**
   * Says whether an object of the bucket exists exactly when its record does. The proxy lets
   * listeners answer only for such buckets. Setting the mark takes a credential that may write to
   * every bucket; any writer of the bucket may clear it.
   *
   * <p>A store sets it as it creates a bucket. Later, {@code update-bucket --complete} proves the
   * store and sets it, and from format level 4 a new mark without that proof fails with
   * PRECONDITION_FAILED. Storing the {@link #setting} {@code policy} or {@code acl} clears it, and
   * marking a bucket with either fails with PRECONDITION_FAILED.
   */
  public BucketUpdate complete(boolean complete) {
    return new BucketUpdate(wire.toBuilder().setComplete(complete).build());
  }

  /**
   * For operators' tools: the store's own endpoint has been seen to follow the bucket's records. It
   * sets no mark by itself.
   */
  public BucketUpdate proved() {
    return new BucketUpdate(wire.toBuilder().setProved(true).build());
  }

  /**
   * Names who is billed for the bucket from now on; nobody, if it is empty. This and the quotas
   * take a credential that may write to every bucket.
   */
  public BucketUpdate owner(String owner) {
    return new BucketUpdate(wire.toBuilder().setOwner(Utf8.checked(owner)).build());
  }

  /**
   * Has every write {@linkplain QuarryException#isQuotaExceeded refused} that adds bytes and would
   * leave more than this. It may be below what the bucket holds.
   */
  public BucketUpdate quotaBytes(long bytes) {
    return new BucketUpdate(wire.toBuilder().setQuotaBytes(checkedQuota(bytes)).build());
  }

  /** As {@link #quotaBytes}, for the number of objects. */
  public BucketUpdate quotaObjects(long objects) {
    return new BucketUpdate(wire.toBuilder().setQuotaObjects(checkedQuota(objects)).build());
  }

  public BucketUpdate noQuotaBytes() {
    return new BucketUpdate(wire.toBuilder().setQuotaBytes(Limits.NO_QUOTA).build());
  }

  public BucketUpdate noQuotaObjects() {
    return new BucketUpdate(wire.toBuilder().setQuotaObjects(Limits.NO_QUOTA).build());
  }

  /**
   * Stores an opaque value, such as a policy, or removes it if the value is empty. A bucket may
   * have 64 of them, with 32 KiB of names and values in all.
   */
  public BucketUpdate setting(String name, ByteString value) {
    return new BucketUpdate(wire.toBuilder().putSettings(Utf8.checked(name), value).build());
  }

  /**
   * Has the leader count the records that hold each location, and name a location in a change's
   * {@code frees} when its last holder goes. Changing this fails with BUCKET_NOT_EMPTY unless the
   * bucket is empty.
   *
   * <p>It is off by default because each put and delete then takes a second round of reads and one
   * more row. Turn it on where records share blobs that a collector must free. See
   * journal/shared-blobs.md.
   */
  public BucketUpdate countBlobs(boolean counts) {
    return new BucketUpdate(wire.toBuilder().setCountBlobs(counts).build());
  }

  /**
   * From now on, writes keep what they replace or delete. The bucket {@linkplain
   * BucketDetails#usesObjectModel uses the object model} for good. See {@link Versions}.
   */
  public BucketUpdate enableVersioning() {
    return new BucketUpdate(wire.toBuilder().setVersioning(Versioning.VERSIONING_ENABLED).build());
  }

  /** From now on, a write replaces its key's null version. All other versions stay. */
  public BucketUpdate suspendVersioning() {
    return new BucketUpdate(
        wire.toBuilder().setVersioning(Versioning.VERSIONING_SUSPENDED).build());
  }

  /**
   * For imports: lets {@link PutOp#keepingVersion} use the ids up to this one, which is below 2^52.
   * It takes a credential that may write to every bucket.
   */
  public BucketUpdate reserveVersionIds(long highest) {
    return new BucketUpdate(wire.toBuilder().setReserveVersionIds(highest).build());
  }

  /** For imports: turns {@link BucketDetails#usesObjectModel} on, for good. */
  public BucketUpdate usesObjectModel() {
    return new BucketUpdate(wire.toBuilder().setObjectModel(true).build());
  }

  /** Fails with PRECONDITION_FAILED if the bucket has another {@link BucketDetails#id}. */
  public BucketUpdate ifId(long id) {
    if (id <= 0) {
      throw new IllegalArgumentException("a bucket's id is positive, unlike " + id);
    }
    return new BucketUpdate(wire.toBuilder().setIfId(id).build());
  }

  private static long checkedQuota(long quota) {
    if (quota < 0) {
      throw new IllegalArgumentException("a quota must not be negative: " + quota);
    }
    return quota;
  }
}
