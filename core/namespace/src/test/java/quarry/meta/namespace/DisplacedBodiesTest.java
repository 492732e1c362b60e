package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.write.DisplacedRecords;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;
import quarry.meta.protocol.wire.WriteResult;

/** A displaced record says so if its inline body was left out. */
class DisplacedBodiesTest {
  private final TestNode node = TestNode.with("plain");

  @Test
  void exactlyTheRecordsThatHadBodiesAreMarkedForARetryTooAndCannotBePutBack() {
    putInline("inline", "abc");
    putInline("empty", "");
    Write.Builder batch = Requests.write().setReturnPrevious(true);
    for (String key : List.of("inline", "plain", "missing", "empty")) {
      batch.getBatchBuilder().addOpsBuilder().setDelete(delete(key).getDelete());
    }
    WriteId id = WriteId.newBuilder().setSession(node.openSession()).setSequence(1).build();
    Request deletes = request(batch).toBuilder().setWriteId(id).build();

    node.submit(request(put("same entry", "e")));
    List<ObjectRecord> first = previous(node.write(deletes));
    Payload entry = Payload.decode(node.log.getLast().bytes());
    Reply again = DisplacedRecords.recover(deletes, node.write(deletes), entry);

    assertThat(first)
        .extracting(ObjectRecord::getBodyOmitted)
        .containsExactly(true, false, false, true);
    assertThat(previous(again)).isEqualTo(first);
    assertThat(Validation.check(putBack(first.get(0)))).isNotNull();
    assertThat(Validation.check(putBack(first.get(1)))).isNull();
  }

  private void putInline(String key, String body) {
    Write.Builder put = put(key, "e");
    put.getPutBuilder().getRecordBuilder().setSize(body.length()).setBody(utf8(body));
    node.write(put);
  }

  private static Request putBack(ObjectRecord record) {
    Write.Builder put = Requests.write();
    put.getPutBuilder().setRecord(record.toBuilder().setKey(utf8("back")));
    return request(put);
  }

  private static List<ObjectRecord> previous(Reply reply) {
    return Requests.body(reply, WriteResult.parser()).getPreviousList().stream()
        .map(StatResult::getRecord)
        .toList();
  }
}
