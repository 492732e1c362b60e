package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.DataLayer;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.gateway.s3.StoreRetries.CallKey;
import quarry.meta.protocol.RecordTests;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.RecordTest;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** The operations in which a store moves bytes. One instance serves one request. */
final class StoreObjects {
  /** The object was written again between the stat and the opening of its blobs. */
  private static final class Replaced extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private record Stored(String etag, WriteResult result) {}

  private final S3Call call;
  private final S3Request request;
  private final StoreExchange exchange;
  private final DataLayer data;
  private final PartChecksums checksums;
  private final StoreRetries retries;

  /** The last record whose bytes could not be opened. */
  private @Nullable ObjectRecord replaced;

  StoreObjects(S3Call call, StoreExchange exchange, DataLayer data, PartChecksums checksums) {
    this.call = call;
    this.request = call.request();
    this.exchange = exchange;
    this.data = data;
    this.checksums = checksums;
    this.retries = new StoreRetries(request, exchange);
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
    StoreBody body = new StoreBody(payload, statedSize());
    Write write = writeOf(S3Writes.described(request));
    exchange.admit(write);
    CallKey key =
        () -> {
          String etag = body.etag();
          return SdkCalls.identify(call, body.sized(write), etag);
        };
    Stored stored;
    try {
      stored = store(write, body, key);
    } catch (Refusal refusal) {
      throw retries.confirm(refusal, key);
    }
    if (write.hasPutPart()) {
      long id = write.getPutPart().getUploadId();
      payload
          .checksums()
          .forEach(
              (header, value) ->
                  checksums.remember(new PartChecksums.Key(id, stored.etag(), header), value));
    }
    call.respond(VersionHeaders.add(stored.result(), S3Writes.stored(stored.etag(), payload)));
  }

  private OptionalLong statedSize() {
    String decoded = request.get(RequestField.DECODED_LENGTH);
    if (decoded == null) {
      return HttpUtil.isTransferEncodingChunked(exchange.head())
          ? OptionalLong.empty()
          : OptionalLong.of(HttpUtil.getContentLength(exchange.head(), 0L));
    } else if (!decoded.matches("[0-9]{1,18}")) {
      throw new Refusal(411, "MissingContentLength", RequestField.DECODED_LENGTH + " is no length");
    }
    return OptionalLong.of(Long.parseLong(decoded));
  }

  /** CopyObject and UploadPartCopy. Only the records of one bucket share a blob. */
  void copy() throws IOException {
    Target from = ObjectCopy.source(request.getOrEmpty(RequestField.COPY_SOURCE));
    boolean isPart = request.operation() == Operation.COPY_PART;
    if (!isPart && from.bucket().equals(request.bucket())) {
      new ObjectCopy(call).start();
      return;
    }
    Write asked = writeOf(S3Writes.described(request));
    exchange.admit(asked);
    RecordTest test = ReadConditions.OF_COPY_SOURCE.forWrite(request).build();
    // From the request alone, since the source can change between two attempts.
    String origin =
        Stream.of(
                RequestField.COPY_SOURCE,
                RequestField.SOURCE_RANGE,
                RequestField.METADATA_DIRECTIVE)
            .map(request::getOrEmpty)
            .collect(Collectors.joining("\n"));
    CallKey key = () -> SdkCalls.identify(call, asked.toBuilder().setTest(test).build(), origin);
    try {
      copyBytes(from, test, key);
    } catch (Refusal refusal) {
      throw retries.confirm(refusal, key);
    }
  }

  private void copyBytes(Target from, RecordTest test, CallKey key) throws IOException {
    while (true) {
      ObjectRecord source = statSource(from);
      if (!RecordTests.meetsConditions(test, source)) {
        throw Refusal.preconditionFailed();
      }
      ByteRange range = sourceRange(source.getSize());
      try (InputStream bytes = open(from.bucket(), source, range)) {
        if (bytes != null) {
          StoreBody body = new StoreBody(bytes, OptionalLong.of(range.length()));
          Stored stored = store(writeOf(describeCopy(source)), body, key);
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

  /** Returns the put of the request's object, or of a part of its upload, without a size. */
  private Write writeOf(ObjectRecord.Builder record) {
    Write.Builder write = Write.newBuilder().setBucket(request.bucket());
    if (request.has(RequestField.UPLOAD_ID)) {
      write
          .getPutPartBuilder()
          .setKey(request.key())
          .setUploadId(UploadIds.parse(request.getOrEmpty(RequestField.UPLOAD_ID)))
          .getPartBuilder()
          .setNumber(request.count(RequestField.PART_NUMBER, 0));
    } else {
      write.setPut(conditions(request).setRecord(record));
    }
    return write.build();
  }

  private Stored store(Write write, StoreBody body, CallKey key) throws IOException {
    Reply reply =
        data.write(body.sized(write), body, () -> exchange.toCommit(commitOf(write, body, key)));
    WriteResult result =
        switch (reply.getError()) {
          case OK -> WriteResult.parseFrom(reply.getBody());
          case OUTCOME_UNKNOWN -> retries.repeat(commitOf(write, body, key));
          default -> null;
        };
    if (result == null) {
      throw ReplyErrors.toRefusal(StoreExchange.requestOf(write, null), reply);
    }
    return new Stored(body.etag(), result);
  }

  private static Request commitOf(Write write, StoreBody body, CallKey key) throws IOException {
    String etag = body.etag();
    Write.Builder whole = body.sized(write).toBuilder();
    if (write.hasPut()) {
      whole.getPutBuilder().getRecordBuilder().setEtag(etag);
    } else {
      whole.getPutPartBuilder().getPartBuilder().setEtag(etag);
    }
    return StoreExchange.requestOf(whole.build(), key.get());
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
}
