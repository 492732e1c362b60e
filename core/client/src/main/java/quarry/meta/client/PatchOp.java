package quarry.meta.client;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Patch;

/**
 * Replaces an object's attributes. It gets a new version, and keeps its data and its time. Needs
 * format level 3. Immutable.
 */
public final class PatchOp implements Op {
  final Patch wire;

  private PatchOp(Patch.Builder wire) {
    this.wire = wire.build();
  }

  /** Fails with NO_SUCH_KEY if the key is missing. See {@link PutOp#attributes}. */
  public static PatchOp of(String key, ByteString attributes) {
    return new PatchOp(Patch.newBuilder().setKey(Utf8.encode(key)).setAttributes(attributes));
  }

  /**
   * Fails with PRECONDITION_FAILED if the key has another etag, or NO_SUCH_KEY if it is missing.
   */
  public PatchOp ifMatch(String etag) {
    return new PatchOp(wire.toBuilder().setIfMatch(Utf8.checked(etag)));
  }

  /** As {@link #ifMatch}, for the {@link ObjectInfo#version}. */
  public PatchOp ifVersion(long version) {
    return new PatchOp(wire.toBuilder().setIfVersion(version));
  }

  /** Patches this version, in place of the current object. See {@link Versions}. */
  public PatchOp versionId(String id) {
    return new PatchOp(wire.toBuilder().setVersionId(VersionIds.parse(id)));
  }
}
