package quarry.meta.gateway.s3;

import java.util.List;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.RecordTests;
import quarry.meta.protocol.wire.EtagList;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.RecordTest;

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
    return (!request.has(ifMatch) && !request.has(ifUnmodifiedSince))
        || RecordTests.meetsConditions(unchanged(request, RecordTest.newBuilder()).build(), record);
  }

  boolean isCurrentAtCaller(S3Request request, ObjectRecord record) {
    return (request.has(ifNoneMatch) || request.has(ifModifiedSince))
        && !RecordTests.meetsConditions(
            newToCaller(request, RecordTest.newBuilder()).build(), record);
  }

  /** Returns all four as one test. A read ignores a malformed date, but a write must not. */
  RecordTest.Builder forWrite(S3Request request) {
    for (RequestField date : List.of(ifUnmodifiedSince, ifModifiedSince)) {
      if (request.has(date) && Dates.parseHttp(request.get(date)).isEmpty()) {
        throw Refusal.invalidArgument(
            date + " must be a date such as Tue, 05 Jan 2027 11:46:41 GMT");
      }
    }
    return newToCaller(request, unchanged(request, RecordTest.newBuilder()));
  }

  private RecordTest.Builder unchanged(S3Request request, RecordTest.Builder test) {
    String etags = request.get(ifMatch);
    if (etags == null) {
      Dates.parseHttp(request.get(ifUnmodifiedSince))
          .ifPresent(at -> test.setModifiedBeforeMs(endMs(at)));
    } else if (!etags.equals(Etags.ANY)) {
      test.setEtagIn(Etags.strong(etags));
    }
    return test;
  }

  private RecordTest.Builder newToCaller(S3Request request, RecordTest.Builder test) {
    String etags = request.get(ifNoneMatch);
    if (etags == null) {
      Dates.parseHttp(request.get(ifModifiedSince))
          .ifPresent(at -> test.setModifiedFromMs(endMs(at)));
    } else if (etags.equals(Etags.ANY)) {
      test.setEtagIn(EtagList.getDefaultInstance());
    } else {
      test.setEtagNotIn(Etags.strongAndWeak(etags));
    }
    return test;
  }

  private static long endMs(long epochSecond) {
    return (epochSecond + 1) * 1000;
  }
}
