package quarry.meta.client;

import quarry.meta.protocol.wire.Rename;

/** Moves an object within its bucket, replacing the target. Immutable. */
public final class RenameOp implements Op {
  final Rename wire;

  private RenameOp(Rename.Builder wire) {
    this.wire = wire.build();
  }

  /** Fails with NO_SUCH_KEY if the source is missing. */
  public static RenameOp of(String key, String to) {
    return new RenameOp(Rename.newBuilder().setKey(Utf8.encode(key)).setTo(Utf8.encode(to)));
  }

  /** Fails with PRECONDITION_FAILED if the target exists. */
  public RenameOp ifAbsent() {
    return new RenameOp(wire.toBuilder().setIfAbsent(true));
  }

  /** Fails with PRECONDITION_FAILED if the source has another {@link ObjectInfo#version}. */
  public RenameOp ifVersion(long version) {
    return new RenameOp(wire.toBuilder().setIfVersion(version));
  }

  /** Fails with PRECONDITION_FAILED if the source has another etag. Needs format level 3. */
  public RenameOp ifMatch(String etag) {
    return new RenameOp(wire.toBuilder().setIfMatch(Utf8.checked(etag)));
  }

  /** Fails with PRECONDITION_FAILED unless the target has this etag. Needs format level 3. */
  public RenameOp ifTargetMatch(String etag) {
    return new RenameOp(wire.toBuilder().setIfTargetMatch(Utf8.checked(etag)));
  }

  /** As {@link #ifTargetMatch}, for the {@link ObjectInfo#version}. */
  public RenameOp ifTargetVersion(long version) {
    return new RenameOp(wire.toBuilder().setIfTargetVersion(version));
  }

  /** Keeps the object's time, which would otherwise become the present. Needs format level 3. */
  public RenameOp keepModified() {
    return new RenameOp(wire.toBuilder().setKeepModified(true));
  }
}
