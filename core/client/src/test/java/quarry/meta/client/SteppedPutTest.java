package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;

/** What a put in steps does for the sake of a leader that would announce an aborted part. */
class SteppedPutTest {
  @Test
  void aRefusalAbortsNothingWhileAnotherPartMayStillArrive() {
    AtomicBoolean isAborted = new AtomicBoolean();
    ObjectRecord.Builder record =
        ObjectRecord.newBuilder().setKey(ByteString.copyFromUtf8("k")).setSize(2);
    record.addPartListBuilder().setNumber(1).setSize(1);
    record.addPartListBuilder().setNumber(2).setSize(1);
    try (StubNode node = new StubNode(1);
        QuarryClient client =
            QuarryClient.builder(List.of(node.address())).timeout(Duration.ofMinutes(1)).build()) {
      node.script =
          request -> {
            isAborted.compareAndSet(false, request.getWrite().hasAbortUpload());
            return switch (request.getWrite().getPutPart().getPart().getNumber()) {
              case 1 -> Replies.error(ErrorCode.ACCESS_DENIED, "over the quota");
              case 2 -> Replies.error(ErrorCode.INTERNAL, "it may yet be stored");
              default -> Replies.ok(1);
            };
          };

      assertThatThrownBy(() -> client.uploads().putInSteps("films", PutOp.of(record.build())))
          .isInstanceOf(OutcomeUnknownException.class);
    }
    assertThat(isAborted).isFalse();
  }
}
