package quarry.meta.namespace.write.op;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;

/** The conditions that a write can set on a stored object. */
final class Conditions {
  private Conditions() {}

  /** A null etag or version stands for no condition. Either of them implies {@code mustExist}. */
  static ErrorCode check(
      byte @Nullable [] record, boolean mustExist, @Nullable String etag, @Nullable Long version) {
    if (!mustExist && etag == null && version == null) {
      return ErrorCode.OK;
    } else if (record == null) {
      return ErrorCode.NO_SUCH_KEY;
    }
    boolean holds =
        (version == null || Records.version(record) == version)
            && (etag == null || Records.decode(record).getEtag().equals(etag));
    return holds ? ErrorCode.OK : ErrorCode.PRECONDITION_FAILED;
  }

  /** Tests both ends of a rename or a copy. */
  static ErrorCode check(Rename rename, byte @Nullable [] source, byte @Nullable [] target) {
    if (source == null) {
      return ErrorCode.NO_SUCH_KEY;
    }
    String etag = rename.hasIfTargetMatch() ? rename.getIfTargetMatch() : null;
    Long version = rename.hasIfTargetVersion() ? rename.getIfTargetVersion() : null;
    if (rename.getIfAbsent()
        ? target != null
        : check(target, false, etag, version) != ErrorCode.OK) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    return check(
        source,
        true,
        rename.hasIfMatch() ? rename.getIfMatch() : null,
        rename.hasIfVersion() ? rename.getIfVersion() : null);
  }

  static ErrorCode check(Delete delete, byte @Nullable [] record) {
    return check(
        record,
        delete.getIfExists(),
        delete.hasIfMatch() ? delete.getIfMatch() : null,
        delete.hasIfVersion() ? delete.getIfVersion() : null);
  }

  static ErrorCode check(Put put, byte @Nullable [] record) {
    return put.getIfAbsent() && record != null
        ? ErrorCode.PRECONDITION_FAILED
        : check(
            record,
            put.getIfExists(),
            put.hasIfMatch() ? put.getIfMatch() : null,
            put.hasIfVersion() ? put.getIfVersion() : null);
  }
}
