package quarry.meta.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.function.UnaryOperator;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Tombstone;

/** Creates or replaces an object. Immutable: each method returns a new operation. */
public final class PutOp implements Op {
  final Put wire;

  private PutOp(Put.Builder wire) {
    this.wire = wire.build();
  }

  public static PutOp of(String key, long size, String etag) {
    if (size < 0) {
      throw new IllegalArgumentException("size must not be negative: " + size);
    }
    return of(
        ObjectRecord.newBuilder()
            .setKey(Utf8.encode(key))
            .setSize(size)
            .setEtag(Utf8.checked(etag))
            .build());
  }

  /**
   * Stores a whole record. The service still sets its version and time.
   *
   * @throws IllegalArgumentException if it is {@linkplain ObjectInfo#isPartial partial}
   */
  public static PutOp of(ObjectRecord record) {
    if (record.getPartial()) {
      throw new IllegalArgumentException(ObjectInfo.PARTIAL);
    } else if (record.getBodyOmitted()) {
      throw new IllegalArgumentException(ObjectInfo.BODY_OMITTED);
    }
    return new PutOp(Put.newBuilder().setRecord(record));
  }

  /** How many parts its record lists, as only an import's does. */
  public int listedParts() {
    return wire.getRecord().getPartListCount();
  }

  public PutOp storageClass(String storageClass) {
    return with(record -> record.setStorageClass(Utf8.checked(storageClass)));
  }

  /**
   * Where Quarry's data layer keeps the bytes. In a bucket that counts blobs, a record or part must
   * still hold this location: see {@link #newLocation} for the first.
   */
  public PutOp location(ByteString location) {
    Put.Builder put = wire.toBuilder().clearBirth();
    put.getRecordBuilder().setLocation(location);
    return new PutOp(put);
  }

  public PutOp location(byte[] location) {
    return location(ByteString.copyFrom(location));
  }

  /**
   * A location that no write had named when {@link QuarryClient#birthToken} gave the token, and
   * that no bucket without {@code countBlobs} holds. This operation may be sent again at any time:
   * it is refused if the blob may have been freed since.
   */
  public PutOp newLocation(ByteString location, BirthToken birth) {
    return new PutOp(location(location).wire.toBuilder().setBirth(birth));
  }

  /** The media type, as in HTTP's Content-Type. */
  public PutOp contentType(String contentType) {
    return with(record -> record.setContentType(Utf8.checked(contentType)));
  }

  /** Adds one entry of user metadata. */
  public PutOp metadata(String name, String value) {
    MetadataEntry.Builder entry =
        MetadataEntry.newBuilder().setName(Utf8.checked(name)).setValue(Utf8.checked(value));
    return with(record -> record.addUserMetadata(entry));
  }

  /**
   * Up to 4 KiB that only Quarry reads, such as tags, an ACL or checksums. Needs format level 3.
   */
  public PutOp attributes(ByteString attributes) {
    return with(record -> record.setAttributes(attributes));
  }

  /** Stores the object's data inline: up to 4 KiB, and as long as its size says. */
  public PutOp body(ByteString body) {
    return with(record -> record.setBody(body));
  }

  public PutOp body(byte[] body) {
    return body(ByteString.copyFrom(body));
  }

  /** Keeps this time instead of the present one, for an object that comes from elsewhere. */
  public PutOp modified(Instant time) {
    Put.Builder put = wire.toBuilder().setKeepModified(true);
    put.getRecordBuilder().setModifiedMs(time.toEpochMilli());
    return new PutOp(put);
  }

  /** Fails with NO_SUCH_KEY if the key is missing, whatever its record. Needs format level 3. */
  public PutOp ifExists() {
    return new PutOp(wire.toBuilder().setIfExists(true));
  }

  /** Fails with PRECONDITION_FAILED if the key exists. */
  public PutOp ifAbsent() {
    return new PutOp(wire.toBuilder().setIfAbsent(true));
  }

  /**
   * Fails with PRECONDITION_FAILED if the key has another etag, or NO_SUCH_KEY if it is missing.
   */
  public PutOp ifMatch(String etag) {
    return new PutOp(wire.toBuilder().setIfMatch(Utf8.checked(etag)));
  }

  /**
   * Fails with PRECONDITION_FAILED if the key has another {@link ObjectInfo#version}, or
   * NO_SUCH_KEY if it is missing. Unlike an etag, a version changes with every write to the key.
   */
  public PutOp ifVersion(long version) {
    return new PutOp(wire.toBuilder().setIfVersion(version));
  }

  /**
   * For imports. Fails with PRECONDITION_FAILED unless the cluster can tell that the key has not
   * been deleted since {@link Migrations#tombstones} gave these two.
   */
  public PutOp ifNotDeletedSince(DeleteTracking tracking, Tombstone tombstone) {
    return new PutOp(wire.toBuilder().setIfDeletes(Migrations.seen(tracking, tombstone)));
  }

  /**
   * For imports into a versioned bucket. The record keeps its {@code version_id} or {@code
   * null_rank}, takes its place among the key's versions by that, and may be a delete marker. Fails
   * with PRECONDITION_FAILED if the key has that version. See {@link
   * BucketUpdate#reserveVersionIds}.
   */
  public PutOp keepingVersion() {
    return new PutOp(wire.toBuilder().setKeepVersion(true));
  }

  private PutOp with(UnaryOperator<ObjectRecord.Builder> change) {
    return new PutOp(wire.toBuilder().setRecord(change.apply(wire.getRecord().toBuilder())));
  }
}
