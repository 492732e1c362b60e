package quarry.meta.namespace.write.op;

import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.wire.ErrorCode;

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
}
