package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.DataLayer;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.protocol.RecordTests;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.WriteConditions;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.PutPart;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** The operations in which a store moves bytes. One instance serves one request. */
final class StoreObjects {
  /** As in S3, for one put or part. */
  private static final long MAX_BYTES = 5L << 30;

  /** The object was written again between the stat and the opening of its blobs. */
  private static final class Replaced extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private record Stored(String etag, WriteResult result) {}

  private final S3Call call;
  private final S3Request request;
  private final StoreExchange exchange;
  private final DataLayer data;

  /** The last record whose bytes could not be opened. */
  private @Nullable ObjectRecord replaced;

  StoreObjects(S3Call call, StoreExchange exchange, DataLayer data) {
    this.call = call;
    this.request = call.request();
    this.exchange = exchange;
    this.data = data;
  }

  void get() {
    while (true) {
      try {
        ObjectReads.serve(call, this::stream);
        return;
      } catch (Replaced _) {
        // The conditions and the range are judged again, by the new record.
      }
    }
  }

  private Response stream(
      HttpResponseStatus status,
      CharSequence type,
      ObjectRecord record,
      @Nullable ByteRange range) {
    ByteRange wanted = range == null ? new ByteRange(0, record.getSize() - 1) : range;
    ObjectRecord object = record.toBuilder().setKey(request.key()).build();
    try {
      InputStream content = open(request.bucket(), object, wanted);
      if (content == null) {
        throw new Replaced();
      }
      exchange.setContent(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Response.head(status, type, wanted.length());
  }

  /**
   * Null if the record has been replaced. A layer that reads only current objects says so twice.
   */
  private @Nullable InputStream open(String bucket, ObjectRecord object, ByteRange range)
      throws IOException {
    InputStream content = data.read(bucket, object, range.first(), range.length());
    if (content == null && Objects.equals(object, replaced)) {
      throw Refusal.notImplemented("reading this version in this store");
    }
    replaced = object;
    return content;
  }

  /** PutObject and UploadPart. */
  void put(RequestBody payload) throws IOException {
    String decoded = request.get(RequestField.DECODED_LENGTH);
    if (decoded == null
        ? HttpUtil.isTransferEncodingChunked(exchange.head())
        : !decoded.matches("[0-9]{1,18}")) {
      throw new Refusal(411, "MissingContentLength", "the body's length must be stated");
    }
    long size =
        decoded == null ? HttpUtil.getContentLength(exchange.head(), 0L) : Long.parseLong(decoded);
    Stored stored = store(S3Writes.described(request).setSize(size), payload);
    call.respond(VersionHeaders.add(stored.result(), S3Writes.stored(stored.etag(), payload)));
  }

  /** CopyObject and UploadPartCopy. Only the records of one bucket share a blob. */
  void copy() throws IOException {
    Target from = ObjectCopy.source(request.getOrEmpty(RequestField.COPY_SOURCE));
    boolean isPart = request.operation() == Operation.COPY_PART;
    if (!isPart && from.bucket().equals(request.bucket())) {
      new ObjectCopy(call).start();
      return;
    }
    while (true) {
      ObjectRecord source = statSource(from);
      if (!RecordTests.meetsConditions(
          ReadConditions.OF_COPY_SOURCE.forWrite(request).build(), source)) {
        throw Refusal.preconditionFailed();
      }
      ByteRange range = sourceRange(source.getSize());
      try (InputStream bytes = open(from.bucket(), source, range)) {
        if (bytes != null) {
          Stored stored = store(describeCopy(source).setSize(range.length()), bytes);
          call.respond(ObjectCopy.result(request, stored.result(), stored.etag()));
          return;
        }
      }
    }
  }

  /** A store's calls block, so the record is there when the call returns. */
  private ObjectRecord statSource(Target from) {
    ObjectRecord.Builder source = ObjectRecord.newBuilder().setKey(from.key());
    call.stat(
        from.bucket(),
        from.key(),
        ObjectCopy.sourceId(request),
        source::mergeFrom,
        refusal -> {
          if (refusal.getCause() == Cause.DELETE_MARKER) {
            throw new Refusal(400, "InvalidRequest", "the version is a delete marker");
          }
          return false;
        });
    return source.build();
  }

  private ByteRange sourceRange(long size) {
    String asked = request.get(RequestField.SOURCE_RANGE);
    ByteRange range = asked == null ? new ByteRange(0, size - 1) : ByteRange.parse(asked, size);
    if (range == null
        || (asked != null && !asked.equals("bytes=" + range.first() + '-' + range.last()))) {
      throw Refusal.invalidArgument(
          RequestField.SOURCE_RANGE + " must be bytes=FIRST-LAST, within the source");
    }
    return range;
  }

  private ObjectRecord.Builder describeCopy(ObjectRecord source) {
    ObjectRecord.Builder record = S3Writes.described(request);
    if (request.operation() == Operation.COPY_PART) {
      return record;
    }
    Copy copy = ObjectCopy.parse(request);
    ObjectRecord copied = Writes.copied(copy, source);
    return record
        .setContentType(copied.getContentType())
        .clearUserMetadata()
        .addAllUserMetadata(
            // A lock, a version or a kind of encryption belongs to the source alone.
            copied.getUserMetadataList().stream()
                .filter(entry -> !entry.getName().startsWith(":x-amz-"))
                .toList());
  }

  /** Stores the bytes as the request's object, or as a part of its upload. */
  private Stored store(ObjectRecord.Builder record, InputStream bytes) throws IOException {
    if (record.getSize() > MAX_BYTES) {
      throw new Refusal(400, "EntityTooLarge", "a put or a part takes up to 5 GiB");
    }
    Write.Builder write = Write.newBuilder().setBucket(request.bucket());
    if (request.has(RequestField.UPLOAD_ID)) {
      write
          .getPutPartBuilder()
          .setKey(request.key())
          .setUploadId(UploadIds.parse(request.getOrEmpty(RequestField.UPLOAD_ID)))
          .getPartBuilder()
          .setNumber(request.count(RequestField.PART_NUMBER, 0))
          .setSize(record.getSize());
    } else {
      write.setPut(conditions(request).setRecord(record));
    }
    Request asked = Request.newBuilder().setWrite(write).build();
    exchange.admit(asked);
    AtomicReference<String> etag = new AtomicReference<>("");
    Reply reply =
        data.write(
            asked.getWrite(),
            bytes,
            md5 -> {
              etag.set(md5);
              return exchange.whileCallerWaits(SdkCalls.identify(call, asked.getWrite(), md5));
            });
    if (reply.getError() == ErrorCode.OK) {
      return new Stored(etag.get(), WriteResult.parseFrom(reply.getBody()));
    }
    WriteResult repeated =
        reply.getError() != ErrorCode.OUTCOME_UNKNOWN || etag.get().isEmpty()
            ? null
            : write.hasPut()
                ? repeat(asked.getWrite(), etag.get())
                : repeat(write.getPutPart(), etag.get());
    if (repeated == null) {
      throw ReplyErrors.toRefusal(asked, reply);
    }
    return new Stored(etag.get(), repeated);
  }

  /** Those of a put, or of the completion of an upload. */
  static Put.Builder conditions(S3Request request) {
    Put.Builder put = Put.newBuilder().setIfAbsent(S3Writes.requiresAbsence(request));
    String ifMatch = request.get(RequestField.IF_MATCH);
    if (ifMatch == null || ifMatch.equals(Etags.ANY)) {
      return put.setIfExists(ifMatch != null);
    }
    String etag = Etags.single(ifMatch);
    if (etag == null) {
      throw Refusal.notImplemented("an If-Match on a write other than * or one strong etag");
    }
    return put.setIfMatch(etag);
  }

  /**
   * The leader lets an SDK's retry change nothing, and cannot see that two attempts have the same
   * bytes in different blobs. If the key already holds what the put would leave, this method asks
   * to renew that record under the call's id, and returns the result. The leader refuses that if it
   * would keep a second version. A condition must not be won twice, so a conditional put's outcome
   * stays unknown.
   */
  private @Nullable WriteResult repeat(Write write, String etag) throws IOException {
    Put put = write.getPut();
    Idempotency key = SdkCalls.identify(call, write, etag);
    if (key == null || WriteConditions.areIn(write)) {
      return null;
    }
    Stat.Builder stat = Stat.newBuilder().setBucket(request.bucket()).setKey(request.key());
    Reply reply = exchange.send(Request.newBuilder().setStat(stat).build());
    if (reply.getError() != ErrorCode.OK) {
      return null;
    }
    ObjectRecord found = ObjectRecord.parseFrom(reply.getBody());
    ObjectRecord wanted = put.getRecord();
    boolean isSame =
        found.getEtag().equals(etag)
            && found.getSize() == wanted.getSize()
            && found.getContentType().equals(wanted.getContentType())
            && found.getUserMetadataList().equals(wanted.getUserMetadataList())
            && StorageClasses.of(found).equals(StorageClasses.of(wanted));
    if (!isSame) {
      return null;
    }
    Write.Builder renew = Write.newBuilder().setBucket(request.bucket());
    renew
        .getCopyBuilder()
        .setKey(request.key())
        .setTo(request.key())
        .setIfVersion(found.getVersion());
    Reply renewed = exchange.send(Request.newBuilder().setWrite(renew).setIdempotency(key).build());
    return renewed.getError() == ErrorCode.OK ? WriteResult.parseFrom(renewed.getBody()) : null;
  }

  /** The same for a part. The result has its upload's time. */
  private @Nullable WriteResult repeat(PutPart put, String etag) throws IOException {
    int number = put.getPart().getNumber();
    ListParts.Builder list =
        ListParts.newBuilder()
            .setBucket(request.bucket())
            .setKey(request.key())
            .setUploadId(put.getUploadId())
            .setAfterNumber(number - 1)
            .setMaxParts(1);
    Reply reply = exchange.send(Request.newBuilder().setListParts(list).build());
    if (reply.getError() != ErrorCode.OK) {
      return null;
    }
    PartPage page = PartPage.parseFrom(reply.getBody());
    for (Part part : page.getPartsList()) {
      if (part.getNumber() == number && part.getEtag().equals(etag)) {
        return VersionHeaders.resultOf(page.getRecord());
      }
    }
    return null;
  }
}
