package quarry.meta.client;

import com.google.protobuf.ByteString;
import java.util.Map;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.Description;

/**
 * Stores a record with the size, etag and data of another, replacing the target. To share a blob,
 * both buckets must {@linkplain BucketUpdate#countBlobs count blobs}, or neither. Needs format
 * level 3. Immutable.
 */
public final class CopyOp implements Op {
  final Copy wire;

  private CopyOp(Copy.Builder wire) {
    this.wire = wire.build();
  }

  /** Fails with NO_SUCH_KEY if the source is missing. */
  public static CopyOp of(String key, String to) {
    return new CopyOp(Copy.newBuilder().setKey(Utf8.encode(key)).setTo(Utf8.encode(to)));
  }

  /** Takes the source from another bucket, which the caller's credential must allow too. */
  public CopyOp from(String bucket) {
    return new CopyOp(wire.toBuilder().setFromBucket(bucket));
  }

  /** Takes this version of the source, which may be the target's own. See {@link Versions}. */
  public CopyOp versionId(String id) {
    return new CopyOp(wire.toBuilder().setVersionId(VersionIds.parse(id)));
  }

  /** Fails with PRECONDITION_FAILED if the source has another etag. */
  public CopyOp ifMatch(String etag) {
    return new CopyOp(wire.toBuilder().setIfMatch(Utf8.checked(etag)));
  }

  /** As {@link #ifMatch}, for the {@link ObjectInfo#version}. */
  public CopyOp ifVersion(long version) {
    return new CopyOp(wire.toBuilder().setIfVersion(version));
  }

  /** Fails with PRECONDITION_FAILED if the target exists. */
  public CopyOp ifAbsent() {
    return new CopyOp(wire.toBuilder().setIfAbsent(true));
  }

  /** Fails with PRECONDITION_FAILED unless the target has this etag. */
  public CopyOp ifTargetMatch(String etag) {
    return new CopyOp(wire.toBuilder().setIfTargetMatch(Utf8.checked(etag)));
  }

  /** As {@link #ifTargetMatch}, for the {@link ObjectInfo#version}. */
  public CopyOp ifTargetVersion(long version) {
    return new CopyOp(wire.toBuilder().setIfTargetVersion(version));
  }

  /** Gives the copy this in place of the source's. So do the methods below. */
  public CopyOp storageClass(String name) {
    return new CopyOp(wire.toBuilder().setStorageClass(Utf8.checked(name)));
  }

  public CopyOp attributes(ByteString attributes) {
    return new CopyOp(wire.toBuilder().setAttributes(attributes));
  }

  /** The content type may be empty. */
  public CopyOp description(String contentType, Map<String, String> userMetadata) {
    Description.Builder description =
        Description.newBuilder().setContentType(Utf8.checked(contentType));
    userMetadata.forEach(
        (name, value) ->
            description
                .addUserMetadataBuilder()
                .setName(Utf8.checked(name))
                .setValue(Utf8.checked(value)));
    return new CopyOp(wire.toBuilder().setDescription(description));
  }
}
