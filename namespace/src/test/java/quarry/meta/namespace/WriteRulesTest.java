package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.putOf;
import static quarry.meta.namespace.Requests.utf8;
import static quarry.meta.namespace.Requests.write;

import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Write;

/** What a write's conditions and fields mean. */
class WriteRulesTest {
  private final TestNode node = TestNode.with("k");

  static Stream<LongFunction<Write.Builder>> writesIfVersion() {
    LongFunction<Put.Builder> put = version -> putOf("k", "new").setIfVersion(version);
    LongFunction<Delete.Builder> delete =
        version -> Delete.newBuilder().setKey(utf8("k")).setIfVersion(version);
    return Stream.of(
        version -> write().setPut(put.apply(version)),
        version -> write().setPut(put.apply(version).setIfMatch("etag")),
        version -> write().setDelete(delete.apply(version)),
        version -> write().setRename(rename("k", "to").setIfVersion(version)),
        version -> batch(BatchOp.newBuilder().setPut(put.apply(version))),
        version -> batch(BatchOp.newBuilder().setDelete(delete.apply(version))));
  }

  @ParameterizedTest
  @MethodSource("writesIfVersion")
  void ifVersionSeesAWriteThatKeptTheEtag(LongFunction<Write.Builder> write) {
    long first = node.stat("k").getVersion();
    node.write(put("k", "etag"));
    long second = node.stat("k").getVersion();

    assertThat(node.write(write.apply(first)).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(node.write(write.apply(0)).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(node.stat("k").getVersion()).isEqualTo(second);
    assertThat(node.write(write.apply(second)).getError()).isEqualTo(ErrorCode.OK);
    node.write(Requests.delete("k"));
    assertThat(node.write(write.apply(second)).getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
  }

  @Test
  void aContentTypeIsKeptByARenameAndShownInChanges() {
    Put.Builder put = putOf("dir/", "");
    put.getRecordBuilder().setContentType("application/x-directory").setBody(utf8(""));
    node.write(write().setPut(put));
    node.write(write().setRename(rename("dir/", "moved/")));

    assertThat(node.stat("moved/").getContentType()).isEqualTo("application/x-directory");
    var changes = Changes.decode(1, node.log.getLast().bytes()).getChangesList();
    assertThat(changes)
        .extracting((Change change) -> change.hasAfter() ? change.getAfter() : change.getBefore())
        .extracting(record -> record.getContentType())
        .containsExactly("application/x-directory", "application/x-directory");
  }

  private static Rename.Builder rename(String key, String to) {
    return Rename.newBuilder().setKey(utf8(key)).setTo(utf8(to));
  }

  private static Write.Builder batch(BatchOp.Builder... ops) {
    Batch.Builder batch = Batch.newBuilder();
    Stream.of(ops).forEach(batch::addOps);
    return write().setBatch(batch);
  }
}
