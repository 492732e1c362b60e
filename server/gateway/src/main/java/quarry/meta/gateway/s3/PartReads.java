package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.BiConsumer;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Request;

/** ListParts, and the search for an object's part. */
final class PartReads {
  private PartReads() {}

  static void list(S3Call call) {
    S3Request request = call.request();
    ListParts list =
        partsOf(call)
            .setUploadId(UploadIds.parse(request.getOrEmpty(RequestField.UPLOAD_ID)))
            .setAfterNumber(request.count(RequestField.PART_NUMBER_MARKER, 0))
            .setMaxParts(
                Math.min(request.count(RequestField.MAX_PARTS, Limits.PAGE_KEYS), Limits.PAGE_KEYS))
            .build();
    call.ask(
        Request.newBuilder().setListParts(list),
        body -> call.respond(toXml(list, PartPage.parseFrom(body)).finish(HttpResponseStatus.OK)));
  }

  private static Xml toXml(ListParts asked, PartPage page) {
    Xml xml = Xml.result("ListPartsResult").element("Bucket", asked.getBucket());
    xml.element("Key", asked.getKey().toStringUtf8());
    xml.element("UploadId", UploadIds.format(asked.getUploadId()))
        .markup(Xml.INITIATOR + Xml.OWNER);
    xml.element("StorageClass", XmlText.label(StorageClasses.of(page.getRecord())));
    xml.element("PartNumberMarker", String.valueOf(asked.getAfterNumber()));
    xml.element("MaxParts", String.valueOf(asked.getMaxParts()));
    // As in a listing of objects, a page that may hold nothing ends the walk.
    xml.element("IsTruncated", String.valueOf(page.getTruncated() && page.getPartsCount() > 0));
    if (page.getPartsCount() > 0) {
      xml.element(
          "NextPartNumberMarker", String.valueOf(page.getPartsList().getLast().getNumber()));
    }
    for (Part part : page.getPartsList()) {
      xml.markup("<Part><PartNumber>").number(part.getNumber()).markup("</PartNumber>");
      xml.markup("<LastModified>").time(page.getRecord().getModifiedMs()).markup("</LastModified>");
      xml.element("ETag", '"' + XmlText.label(part.getEtag()) + '"');
      xml.markup("<Size>").number(part.getSize()).markup("</Size></Part>");
    }
    return xml;
  }

  /**
   * Finds the part of an object that comes at a place, from 1. Uploads may skip numbers, yet
   * downloaders ask for each from 1 to the count of parts.
   *
   * @param then takes the record as the last read found it, since a put can keep the parts
   * @param onReplaced runs instead if the key has meanwhile got another object
   */
  static void find(
      S3Call call,
      ObjectRecord object,
      int place,
      BiConsumer<ObjectRecord, Part> then,
      Runnable onReplaced) {
    if (place <= Limits.PAGE_KEYS) {
      findAfter(0, call, object, place, then, onReplaced);
      return;
    }
    // If no number is above the count, none was skipped, and the pages before need not be read.
    ListParts.Builder beyond = partsOf(call).setAfterNumber(object.getPartCount());
    call.ask(
        Request.newBuilder().setListParts(beyond.setMaxParts(1)),
        body -> {
          int passed = PartPage.parseFrom(body).getPartsCount() == 0 ? place - 1 : 0;
          findAfter(passed, call, object, place - passed, then, onReplaced);
        });
  }

  private static void findAfter(
      int number,
      S3Call call,
      ObjectRecord object,
      int place,
      BiConsumer<ObjectRecord, Part> then,
      Runnable onReplaced) {
    call.ask(
        Request.newBuilder().setListParts(partsOf(call).setAfterNumber(number).setMaxParts(place)),
        body -> {
          PartPage page = PartPage.parseFrom(body);
          if (page.getRecord().getUploadId() != object.getUploadId()) {
            onReplaced.run();
          } else if (page.getPartsCount() == place) {
            then.accept(page.getRecord(), page.getPartsList().getLast());
          } else {
            int last = page.getPartsList().getLast().getNumber();
            findAfter(last, call, object, place - page.getPartsCount(), then, onReplaced);
          }
        });
  }

  private static ListParts.Builder partsOf(S3Call call) {
    S3Request request = call.request();
    ListParts.Builder list =
        ListParts.newBuilder().setBucket(request.bucket()).setKey(request.key());
    Long versionId = call.toSend(request.versionId());
    return versionId == null ? list : list.setVersionId(versionId);
  }
}
