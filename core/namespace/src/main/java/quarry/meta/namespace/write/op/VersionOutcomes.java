package quarry.meta.namespace.write.op;

import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteReplies;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.WriteResult;

/**
 * What a write's reply says of versions. A retry is answered from the {@link Outcome} alone, so
 * these flags travel in its number, above every version. None is set outside versioned buckets.
 */
final class VersionOutcomes {
  /** It made a version whose id is the write's version. */
  static final long NUMBERED = 1L << 62;

  static final long NULL = 1L << 61;
  static final long MARKER = 1L << 60;

  private VersionOutcomes() {}

  /** Returns the flags of a write that has made a version of this key. */
  static long ofNewVersion(ObjectRow key, Transaction txn) {
    return switch (key.versioning(txn)) {
      case VERSIONING_ENABLED -> NUMBERED;
      case VERSIONING_SUSPENDED -> NULL;
      case UNVERSIONED, UNRECOGNIZED -> 0;
    };
  }

  static Reply.Builder reply(Outcome outcome) {
    long flags = outcome.number() & (NUMBERED | NULL | MARKER);
    if (outcome.error() != ErrorCode.OK || flags == 0) {
      return WriteReplies.to(outcome);
    }
    long version = outcome.number() ^ flags;
    WriteResult.Builder result =
        WriteResult.newBuilder()
            .setVersion(version)
            .setModifiedMs(outcome.modifiedMs())
            .setDeleteMarker((flags & MARKER) != 0);
    long ids = flags & ~MARKER;
    // A batch across an enabled and a suspended bucket has both, and so no one id.
    if (ids == NUMBERED || ids == NULL) {
      result.setVersionId(ids == NUMBERED ? version : VersionIds.NULL);
    }
    return Reply.newBuilder().setBody(result.build().toByteString());
  }
}
