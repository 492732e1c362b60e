package quarry.meta.client;

import quarry.meta.protocol.wire.Check;

/** Makes a batch depend on a key that it does not write. Needs format level 3. Immutable. */
public final class CheckOp implements Op {
  final Check wire;

  private CheckOp(Check.Builder wire) {
    this.wire = wire.build();
  }

  /** Fails with NO_SUCH_KEY if the key is missing. */
  public static CheckOp exists(String key) {
    return new CheckOp(Check.newBuilder().setKey(Utf8.encode(key)).setIfExists(true));
  }

  /** Fails with PRECONDITION_FAILED if the key exists. */
  public static CheckOp absent(String key) {
    return new CheckOp(Check.newBuilder().setKey(Utf8.encode(key)).setIfAbsent(true));
  }

  /**
   * Fails with PRECONDITION_FAILED if the key has another etag, or NO_SUCH_KEY if it is missing.
   */
  public CheckOp ifMatch(String etag) {
    return new CheckOp(wire.toBuilder().setIfMatch(Utf8.checked(etag)));
  }

  /** As {@link #ifMatch}, for the {@link ObjectInfo#version}. */
  public CheckOp ifVersion(long version) {
    return new CheckOp(wire.toBuilder().setIfVersion(version));
  }
}
