package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** Begins, completes or aborts a multipart upload in a store. One instance serves one request. */
final class StoreUploads {
  /** As in S3, for every part but the last. */
  private static final long MIN_PART_BYTES = 5 << 20;

  private final S3Call call;
  private final S3Request request;
  private final StoreExchange exchange;

  StoreUploads(S3Call call, StoreExchange exchange) {
    this.call = call;
    this.request = call.request();
    this.exchange = exchange;
  }

  /** A retry begins another upload, as in S3. */
  void create() throws IOException {
    Write.Builder write = Write.newBuilder().setBucket(request.bucket());
    write.getBeginUploadBuilder().setRecord(S3Writes.described(request));
    long id =
        WriteResult.parseFrom(exchange.ask(Request.newBuilder().setWrite(write))).getVersion();
    call.respond(
        result("InitiateMultipartUploadResult")
            .element("UploadId", UploadIds.format(id))
            .finish(OK));
  }

  void abort() throws IOException {
    Write.Builder write = Write.newBuilder().setBucket(request.bucket());
    write.getAbortUploadBuilder().setKey(request.key()).setUploadId(uploadId());
    exchange.ask(Request.newBuilder().setWrite(write));
    call.respond(Response.empty(NO_CONTENT));
  }

  void complete(RequestBody payload) throws IOException {
    if (!request.all(RequestField.CHECKSUMS).isEmpty()) {
      throw Refusal.notImplemented("a checksum of a whole multipart object");
    }
    byte[] body = payload.readAll(request.operation().maxSentBytes());
    List<Part> parts = XmlBody.parse(body, "CompleteMultipartUpload", StoreUploads::readParts);
    Put.Builder conditions = StoreObjects.conditions(request);
    Write.Builder write = Write.newBuilder().setBucket(request.bucket());
    CompleteUpload.Builder complete =
        write
            .getCompleteUploadBuilder()
            .setKey(request.key())
            .setUploadId(uploadId())
            .setEtag(etagOf(parts))
            .addAllParts(parts)
            .setIfAbsent(conditions.getIfAbsent())
            .setIfExists(conditions.getIfExists());
    if (conditions.hasIfMatch()) {
      complete.setIfMatch(conditions.getIfMatch());
    }
    Request.Builder asked = Request.newBuilder().setWrite(write);
    exchange.admit(asked.build());
    Reply reply = checkSizes(parts);
    if (reply.getError() == ErrorCode.OK) {
      Request.Builder commit =
          exchange.whileCallerWaits(SdkCalls.identify(call, write.build(), ""));
      reply = exchange.send(commit.setWrite(write).build());
    }
    WriteResult done =
        reply.getError() == ErrorCode.OK
            ? WriteResult.parseFrom(reply.getBody())
            : findCompleted(complete.getEtag(), reply);
    if (done == null) {
      throw ReplyErrors.toRefusal(asked.build(), reply);
    }
    call.respond(
        VersionHeaders.add(
            done,
            result("CompleteMultipartUploadResult")
                .element("ETag", '"' + complete.getEtag() + '"')
                .finish(OK)));
  }

  /** Each part's checksum was verified when the part arrived, and its etag names those bytes. */
  private static List<Part> readParts(XmlBody xml) throws XMLStreamException {
    List<Part> parts = new ArrayList<>();
    while (xml.nextChild()) {
      if (!xml.name().equals("Part")) {
        throw XmlBody.malformed("unexpected <" + xml.name() + ">");
      }
      Map<String, String> fields = new HashMap<>();
      while (xml.nextChild()) {
        fields.put(xml.name(), xml.text().strip());
      }
      String number = fields.getOrDefault("PartNumber", "");
      String etag = Objects.requireNonNullElse(Etags.single(fields.getOrDefault("ETag", "")), "");
      if (!number.matches("[0-9]{1,5}")) {
        throw XmlBody.malformed("a <Part> has no valid <PartNumber>");
      } else if (!etag.matches("[0-9a-f]{32}")) {
        throw ReplyErrors.toRefusal(Replies.error(ErrorCode.INVALID_PART, ""));
      } else if (!parts.isEmpty() && parts.getLast().getNumber() >= Integer.parseInt(number)) {
        throw new Refusal(400, "InvalidPartOrder", "the parts must be in ascending order");
      }
      parts.add(Part.newBuilder().setNumber(Integer.parseInt(number)).setEtag(etag).build());
    }
    if (parts.isEmpty()) {
      throw XmlBody.malformed("it names no part");
    }
    return parts;
  }

  private static String etagOf(List<Part> parts) {
    MessageDigest md5 = BodyChecksum.digest("MD5");
    parts.forEach(part -> md5.update(HexFormat.of().parseHex(part.getEtag())));
    return HexFormat.of().formatHex(md5.digest()) + '-' + parts.size();
  }

  /** Returns an error unless the upload has these parts, in sizes that S3 and the caller allow. */
  private Reply checkSizes(List<Part> named) throws IOException {
    ListParts.Builder list =
        ListParts.newBuilder()
            .setBucket(request.bucket())
            .setKey(request.key())
            .setUploadId(uploadId());
    Map<Integer, Part> stored = new HashMap<>();
    Reply reply;
    PartPage page;
    do {
      reply = exchange.send(Request.newBuilder().setListParts(list).build());
      if (reply.getError() != ErrorCode.OK) {
        return reply;
      }
      page = PartPage.parseFrom(reply.getBody());
      for (Part part : page.getPartsList()) {
        stored.put(part.getNumber(), part);
        list.setAfterNumber(part.getNumber());
      }
    } while (page.getTruncated());
    long size = 0;
    for (Part part : named) {
      Part found = stored.get(part.getNumber());
      if (found == null || !found.getEtag().equals(part.getEtag())) {
        return Replies.error(ErrorCode.INVALID_PART, "");
      } else if (found.getSize() < MIN_PART_BYTES && !part.equals(named.getLast())) {
        throw new Refusal(400, "EntityTooSmall", "every part but the last must have 5 MiB");
      }
      size += found.getSize();
    }
    String stated = request.get(RequestField.OBJECT_SIZE);
    if (stated != null && !stated.equals(String.valueOf(size))) {
      throw new Refusal(400, "InvalidRequest", "the parts are not of " + RequestField.OBJECT_SIZE);
    }
    return reply;
  }

  /** Null unless an earlier attempt has made this very upload the key's object. */
  private @Nullable WriteResult findCompleted(String etag, Reply refusal) throws IOException {
    if (refusal.getError() != ErrorCode.NO_SUCH_UPLOAD
        && refusal.getError() != ErrorCode.OUTCOME_UNKNOWN) {
      return null;
    }
    Stat.Builder stat = Stat.newBuilder().setBucket(request.bucket()).setKey(request.key());
    Reply reply = exchange.send(Request.newBuilder().setStat(stat).build());
    if (reply.getError() == ErrorCode.NO_SUCH_KEY) {
      return null;
    } else if (reply.getError() != ErrorCode.OK) {
      throw ReplyErrors.outcomeUnknown();
    }
    ObjectRecord object = ObjectRecord.parseFrom(reply.getBody());
    return object.getUploadId() == uploadId() && object.getEtag().equals(etag)
        ? VersionHeaders.resultOf(object)
        : null;
  }

  private long uploadId() {
    return UploadIds.parse(request.getOrEmpty(RequestField.UPLOAD_ID));
  }

  private Xml result(String root) {
    return Xml.result(root)
        .element("Bucket", request.bucket())
        .element("Key", Xml.withoutControls(request.key().toStringUtf8()));
  }
}
