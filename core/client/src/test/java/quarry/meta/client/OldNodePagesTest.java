package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/** A node of release 0.1.0 marks no record as partial. */
class OldNodePagesTest {
  private static final ObjectRecord RECORD =
      ObjectRecord.newBuilder().setKey(ByteString.copyFromUtf8("k")).setSize(5).build();

  private final StubNode node = new StubNode(1);
  private final QuarryClient client = QuarryClient.builder(List.of(node.address())).build();

  @AfterEach
  void close() {
    client.close();
    node.close();
  }

  @Test
  void whatItListsCannotBeWrittenBack() {
    node.newestLevel = 0;
    node.script = request -> Replies.ok(1, ObjectPage.newBuilder().addObjects(RECORD).build());

    ObjectInfo listed = client.list(ListQuery.of("bucket")).objects().get(0);

    assertThat(listed.isPartial()).isTrue();
    assertThat(listed.size()).isEqualTo(5);
    assertThatThrownBy(() -> PutOp.of(listed.record())).hasMessageContaining("stat it");
  }

  @ParameterizedTest
  @CsvSource({"0, false, true", "0, true, false", "2, false, false"})
  void onlyItsPlainScansAreMarked(int level, boolean fullRecords, boolean partial)
      throws InvalidProtocolBufferException {
    node.newestLevel = level;
    ScanPage page =
        ScanPage.newBuilder().addBuckets(BucketObjects.newBuilder().addObjects(RECORD)).build();
    node.script = request -> Replies.ok(1, page);
    Scan.Builder scan = Scan.newBuilder().setFullRecords(fullRecords);

    Reply reply = client.send(Request.newBuilder().setScan(scan).build()).join();

    assertThat(ScanPage.parseFrom(reply.getBody()).getBuckets(0).getObjects(0).getPartial())
        .isEqualTo(partial);
  }
}
