package quarry.meta.gateway.s3;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.DataLayer;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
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

  private static final String CHECKSUM_FIELD = "Checksum";

  /** A part as a completion names it, with its checksums by their headers. */
  private record NamedPart(Part part, Map<String, String> checksums) {}

  private final S3Call call;
  private final S3Request request;
  private final StoreExchange exchange;
  private final DataLayer data;
  private final PartChecksums checksums;

  StoreUploads(S3Call call, StoreExchange exchange, DataLayer data, PartChecksums checksums) {
    this.call = call;
    this.request = call.request();
    this.exchange = exchange;
    this.data = data;
    this.checksums = checksums;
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
    List<NamedPart> named = XmlBody.parse(body, "CompleteMultipartUpload", StoreUploads::readParts);
    List<Part> parts = named.stream().map(NamedPart::part).toList();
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
    exchange.admit(write.build());
    Idempotency key = SdkCalls.identify(call, write.build(), "");
    WriteResult done;
    try {
      done = commit(StoreExchange.requestOf(write.build(), key), named);
    } catch (Refusal refusal) {
      throw new StoreRetries(request, exchange).confirm(refusal, () -> key);
    }
    call.respond(
        VersionHeaders.add(
            done,
            result("CompleteMultipartUploadResult")
                .element("ETag", '"' + complete.getEtag() + '"')
                .finish(OK)));
  }

  private WriteResult commit(Request asked, List<NamedPart> named) throws IOException {
    Reply reply = checkParts(asked.getWrite(), named);
    if (reply.getError() == ErrorCode.OK) {
      reply = exchange.send(asked);
    }
    WriteResult done =
        reply.getError() == ErrorCode.OK
            ? WriteResult.parseFrom(reply.getBody())
            : findCompleted(asked.getWrite().getCompleteUpload().getEtag(), reply);
    if (done == null) {
      throw ReplyErrors.toRefusal(asked, reply);
    }
    return done;
  }

  private static List<NamedPart> readParts(XmlBody xml) throws XMLStreamException {
    List<NamedPart> parts = new ArrayList<>();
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
      } else if (!parts.isEmpty()
          && parts.getLast().part().getNumber() >= Integer.parseInt(number)) {
        throw new Refusal(400, "InvalidPartOrder", "the parts must be in ascending order");
      }
      Part part = Part.newBuilder().setNumber(Integer.parseInt(number)).setEtag(etag).build();
      parts.add(new NamedPart(part, checksumsIn(fields)));
    }
    if (parts.isEmpty()) {
      throw XmlBody.malformed("it names no part");
    }
    return parts;
  }

  private static Map<String, String> checksumsIn(Map<String, String> fields) {
    Map<String, String> byHeader = new HashMap<>();
    fields.forEach(
        (name, value) -> {
          if (name.startsWith(CHECKSUM_FIELD) && !value.isEmpty()) {
            String algorithm = name.substring(CHECKSUM_FIELD.length()).toLowerCase(Locale.ROOT);
            byHeader.put(BodyChecksum.HEADER_PREFIX + algorithm, value);
          }
        });
    return byHeader;
  }

  private static String etagOf(List<Part> parts) {
    MessageDigest md5 = BodyChecksum.digest("MD5");
    parts.forEach(part -> md5.update(HexFormat.of().parseHex(part.getEtag())));
    return HexFormat.of().formatHex(md5.digest()) + '-' + parts.size();
  }

  /**
   * Returns an error unless the upload has these parts, with their checksums, and in sizes that S3
   * and the caller allow.
   */
  private Reply checkParts(Write completion, List<NamedPart> named) throws IOException {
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
    for (NamedPart each : named) {
      Part part = each.part();
      Part found = stored.get(part.getNumber());
      if (found == null || !found.getEtag().equals(part.getEtag())) {
        return Replies.error(ErrorCode.INVALID_PART, "");
      } else if (found.getSize() < MIN_PART_BYTES && !each.equals(named.getLast())) {
        throw new Refusal(400, "EntityTooSmall", "every part but the last must have 5 MiB");
      }
      requireChecksums(completion, found, each.checksums());
      size += found.getSize();
    }
    String stated = request.get(RequestField.OBJECT_SIZE);
    if (stated != null && !stated.equals(String.valueOf(size))) {
      throw new Refusal(400, "InvalidRequest", "the parts are not of " + RequestField.OBJECT_SIZE);
    }
    return reply;
  }

  private void requireChecksums(Write completion, Part part, Map<String, String> claimed)
      throws IOException {
    for (Map.Entry<String, String> claim : claimed.entrySet()) {
      PartChecksums.Key key = new PartChecksums.Key(uploadId(), part.getEtag(), claim.getKey());
      if (!claim.getValue().equals(checksums.of(key, () -> open(completion, part)))) {
        throw new Refusal(
            400,
            "InvalidPart",
            "part %d does not match its %s".formatted(part.getNumber(), claim.getKey()));
      }
    }
  }

  /** Reads a part as if it were an object. That takes long, so only while the caller waits. */
  private @Nullable InputStream open(Write completion, Part part) throws IOException {
    exchange.admit(completion);
    ObjectRecord.Builder blob =
        ObjectRecord.newBuilder()
            .setKey(request.key())
            .setSize(part.getSize())
            .setLocation(part.getLocation());
    return data.read(request.bucket(), blob.build(), 0, part.getSize());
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
