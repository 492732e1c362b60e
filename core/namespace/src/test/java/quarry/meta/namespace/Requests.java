package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OpenSession;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatVersion;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;

/** Short ways to build requests for one bucket, and to read replies. */
final class Requests {
  static final String BUCKET = "bucket";

  /** What a new {@link TestNode} honours until its answers begin to expire. */
  static final BirthToken FIRST_TOKEN = BirthToken.newBuilder().setHistoryId(1).build();

  private Requests() {}

  /** Returns an idempotency key that a new {@link TestNode} takes. */
  static ByteString datedKey(String name) {
    return utf8(BirthTokens.format(FIRST_TOKEN) + ":" + name);
  }

  static ByteString utf8(String text) {
    return ByteString.copyFromUtf8(text);
  }

  static Put.Builder putOf(String key, String etag) {
    return Put.newBuilder()
        .setRecord(
            ObjectRecord.newBuilder().setKey(utf8(key)).setEtag(etag).setSize(etag.length()));
  }

  static Write.Builder write() {
    return Write.newBuilder().setBucket(BUCKET);
  }

  static Write.Builder put(String key, String etag) {
    return write().setPut(putOf(key, etag));
  }

  static Write.Builder putIfAbsent(String key, String etag) {
    return write().setPut(putOf(key, etag).setIfAbsent(true));
  }

  static Write.Builder delete(String key) {
    return write().setDelete(Delete.newBuilder().setKey(utf8(key)));
  }

  static Write.Builder createBucket() {
    return write().setCreateBucket(CreateBucket.getDefaultInstance());
  }

  static Write.Builder deleteBucket() {
    return write().setDeleteBucket(DeleteBucket.getDefaultInstance());
  }

  static Write.Builder openSession() {
    return Write.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
  }

  static Request request(Write.Builder write) {
    return Request.newBuilder().setWrite(write).build();
  }

  static Request request(Write.Builder write, long session, long sequence, long settledBelow) {
    WriteId.Builder id =
        WriteId.newBuilder()
            .setSession(session)
            .setSequence(sequence)
            .setSettledBelow(settledBelow);
    return Request.newBuilder().setWrite(write).setWriteId(id).build();
  }

  /** Calls every location new, and declares the object model unless the write shows a record. */
  static Request fromStore(Request request, BirthToken birth) {
    Write.Builder write = request.getWrite().toBuilder();
    if (write.hasPut()) {
      write.getPutBuilder().setBirth(birth);
    } else if (write.hasPutPart()) {
      write.getPutPartBuilder().setBirth(birth);
    } else if (write.hasBatch()) {
      write.getBatchBuilder().getOpsBuilderList().stream()
          .filter(BatchOp.Builder::hasPut)
          .forEach(op -> op.getPutBuilder().setBirth(birth));
    }
    write.setObjectModel(write.getObjectModel() || !write.getReturnPrevious());
    return request.toBuilder().setWrite(write).build();
  }

  static Request stat(String key) {
    return Request.newBuilder()
        .setStat(Stat.newBuilder().setBucket(BUCKET).setKey(utf8(key)))
        .build();
  }

  static Request statVersion(String key, long id) {
    return Request.newBuilder()
        .setStatVersion(
            StatVersion.newBuilder().setBucket(BUCKET).setKey(utf8(key)).setVersionId(id))
        .build();
  }

  static Write.Builder versioning(Versioning state) {
    return write().setUpdateBucket(UpdateBucket.newBuilder().setVersioning(state));
  }

  static ListObjects.Builder listOf(String prefix, String delimiter) {
    return ListObjects.newBuilder()
        .setBucket(BUCKET)
        .setPrefix(utf8(prefix))
        .setDelimiter(utf8(delimiter));
  }

  static Request list(ListObjects.Builder list) {
    return Request.newBuilder().setListObjects(list).build();
  }

  static <T> T body(Reply reply, Parser<T> parser) {
    assertThat(reply.getError()).as(reply.getMessage()).isEqualTo(ErrorCode.OK);
    try {
      return parser.parseFrom(reply.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns the page's keys and then its common prefixes, the latter in brackets. */
  static List<String> names(ObjectPage page) {
    return Stream.concat(
            page.getObjectsList().stream().map(object -> object.getKey().toStringUtf8()),
            page.getPrefixesList().stream().map(prefix -> "[" + prefix.toStringUtf8() + "]"))
        .toList();
  }
}
