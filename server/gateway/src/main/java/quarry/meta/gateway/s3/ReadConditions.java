package quarry.meta.gateway.s3;

import java.util.OptionalLong;
import quarry.meta.protocol.wire.ObjectRecord;

/** HTTP's four conditions on an object that is read. A condition on the etag outranks its time. */
record ReadConditions(
    RequestField ifMatch,
    RequestField ifUnmodifiedSince,
    RequestField ifNoneMatch,
    RequestField ifModifiedSince) {
  static final ReadConditions OF_OBJECT =
      new ReadConditions(
          RequestField.IF_MATCH,
          RequestField.IF_UNMODIFIED_SINCE,
          RequestField.IF_NONE_MATCH,
          RequestField.IF_MODIFIED_SINCE);

  static final ReadConditions OF_COPY_SOURCE =
      new ReadConditions(
          RequestField.SOURCE_IF_MATCH,
          RequestField.SOURCE_IF_UNMODIFIED_SINCE,
          RequestField.SOURCE_IF_NONE_MATCH,
          RequestField.SOURCE_IF_MODIFIED_SINCE);

  boolean isUnchanged(S3Request request, ObjectRecord record) {
    String etags = request.get(ifMatch);
    OptionalLong since = Dates.parseHttp(request.get(ifUnmodifiedSince));
    return etags != null
        ? Etags.matchesStrongly(etags, record.getEtag())
        : since.isEmpty() || !isModifiedAfter(record, since.getAsLong());
  }

  boolean isCurrentAtCaller(S3Request request, ObjectRecord record) {
    String etags = request.get(ifNoneMatch);
    OptionalLong since = Dates.parseHttp(request.get(ifModifiedSince));
    return etags != null
        ? Etags.matchesWeakly(etags, record.getEtag())
        : since.isPresent() && !isModifiedAfter(record, since.getAsLong());
  }

  private static boolean isModifiedAfter(ObjectRecord record, long epochSecond) {
    return Dates.seconds(record.getModifiedMs()) > epochSecond;
  }
}
