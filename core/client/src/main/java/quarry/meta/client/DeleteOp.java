package quarry.meta.client;

import java.time.Instant;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.Tombstone;

/** Deletes an object. Without a condition it succeeds on a missing key. Immutable. */
public final class DeleteOp implements Op {
  final Delete wire;

  private DeleteOp(Delete.Builder wire) {
    this.wire = wire.build();
  }

  public static DeleteOp of(String key) {
    return new DeleteOp(Delete.newBuilder().setKey(Utf8.encode(key)));
  }

  /**
   * Removes this version or delete marker for good, and adds no marker. Conditions then test that
   * version. See {@link Versions}.
   */
  public DeleteOp versionId(String id) {
    return new DeleteOp(wire.toBuilder().setVersionId(VersionIds.parse(id)));
  }

  /**
   * Fails with PRECONDITION_FAILED if the key has another etag, or NO_SUCH_KEY if it is missing.
   */
  public DeleteOp ifMatch(String etag) {
    return new DeleteOp(wire.toBuilder().setIfMatch(Utf8.checked(etag)));
  }

  /**
   * Fails with PRECONDITION_FAILED if the key has another {@link ObjectInfo#version}, or
   * NO_SUCH_KEY if it is missing. Unlike an etag, a version changes with every write to the key.
   */
  public DeleteOp ifVersion(long version) {
    return new DeleteOp(wire.toBuilder().setIfVersion(version));
  }

  /** Fails with NO_SUCH_KEY if the key is missing, whatever its record. Needs format level 3. */
  public DeleteOp ifExists() {
    return new DeleteOp(wire.toBuilder().setIfExists(true));
  }

  /**
   * For imports: a delete that happened elsewhere, whose tombstone keeps this time. The start of
   * 1970 stands for an unknown time.
   */
  public DeleteOp asMarker(Instant time) {
    return new DeleteOp(wire.toBuilder().setMarkerMs(time.toEpochMilli()));
  }

  /** With {@link #asMarker}, fails with PRECONDITION_FAILED if the key exists. */
  public DeleteOp ifAbsent() {
    return new DeleteOp(wire.toBuilder().setIfAbsent(true));
  }

  /**
   * With {@link #asMarker}, the same condition as {@link PutOp#ifNotDeletedSince}. Needs format
   * level 4.
   */
  public DeleteOp ifNotDeletedSince(DeleteTracking tracking, Tombstone tombstone) {
    return new DeleteOp(wire.toBuilder().setIfDeletes(Migrations.seen(tracking, tombstone)));
  }
}
