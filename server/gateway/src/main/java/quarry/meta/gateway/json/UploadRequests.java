package quarry.meta.gateway.json;

import quarry.meta.gateway.http.UploadIds;
import quarry.meta.protocol.wire.AbortUpload;
import quarry.meta.protocol.wire.BeginUpload;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PutPart;

/** Translates the fields of the calls for multipart uploads. */
final class UploadRequests {
  private UploadRequests() {}

  static BeginUpload begin(Fields in) {
    return BeginUpload.newBuilder().setRecord(WriteRequests.description(in)).build();
  }

  static PutPart putPart(Fields in) {
    PutPart.Builder put =
        PutPart.newBuilder()
            .setKey(in.utf8("key"))
            .setUploadId(id(in))
            .setPart(
                namedPart(in).toBuilder()
                    .setSize(in.number("size"))
                    .setLocation(in.base64OrEmpty("location")));
    WriteRequests.birthToken(in, put::setBirth);
    return put.build();
  }

  static CompleteUpload complete(Fields in) {
    CompleteUpload.Builder complete =
        CompleteUpload.newBuilder()
            .setKey(in.utf8("key"))
            .setUploadId(id(in))
            .setEtag(in.text("etag"))
            .addAllParts(in.objects("parts", UploadRequests::namedPart))
            .setIfAbsent(in.flag("ifAbsent"))
            .setIfExists(in.flag("ifExists"));
    WriteRequests.conditions(in, complete::setIfMatch, complete::setIfVersion);
    return complete.build();
  }

  static AbortUpload abort(Fields in) {
    return AbortUpload.newBuilder().setKey(in.utf8("key")).setUploadId(id(in)).build();
  }

  static ListUploads listUploads(Fields in) {
    ListUploads.Builder list =
        ListUploads.newBuilder()
            .setBucket(in.text("bucket"))
            .setPrefix(in.utf8OrEmpty("prefix"))
            .setContinuationToken(in.textOrEmpty("continuationToken"))
            .setPinId(ReadRequests.pinOrZero(in));
    return (in.has("maxUploads") ? list.setMaxUploads(in.boundOrZero("maxUploads")) : list).build();
  }

  static ListParts listParts(Fields in) {
    ListParts.Builder list =
        ListParts.newBuilder()
            .setBucket(in.text("bucket"))
            .setKey(in.utf8("key"))
            .setUploadId(in.has("uploadId") ? id(in) : 0)
            .setFromByte(in.numberOrZero("fromByte"))
            .setPinId(ReadRequests.pinOrZero(in));
    in.versionId("versionId", list::setVersionId);
    String token = in.textOrEmpty("continuationToken");
    if (!token.matches("[0-9]{0,5}")) {
      throw Fields.wrong("continuationToken", "the one that list-parts gave");
    }
    list.setAfterNumber(token.isEmpty() ? 0 : Integer.parseInt(token));
    if (in.has("toByte")) {
      list.setToByte(in.number("toByte"));
    } else if (list.getFromByte() > 0) {
      list.setToByte(Long.MAX_VALUE);
    }
    return (in.has("maxParts") ? list.setMaxParts(in.boundOrZero("maxParts")) : list).build();
  }

  static long id(Fields in) {
    return UploadIds.parse(in.text("uploadId"));
  }

  private static Part namedPart(Fields in) {
    int number = (int) Math.min(in.number("partNumber"), Integer.MAX_VALUE);
    return Part.newBuilder().setNumber(number).setEtag(in.text("etag")).build();
  }
}
