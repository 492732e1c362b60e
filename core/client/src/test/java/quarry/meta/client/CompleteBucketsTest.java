package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Pin;

/** Which calls of a view ask the node for a complete bucket. */
class CompleteBucketsTest {
  private static final String BUCKET = "lake";

  private final StubNode node = new StubNode(1);
  private final QuarryClient client =
      QuarryClient.builder(List.of(node.address())).timeout(Duration.ofMinutes(1)).build();
  private final Session strict = client.requiringCompleteBuckets();

  @BeforeEach
  void refuseWhateverRequiresTheMark() {
    node.script =
        request -> {
          if (request.getRequireComplete()) {
            return Replies.error(ErrorCode.PRECONDITION_FAILED, "unmarked");
          }
          return request.hasOpenPin()
              ? Replies.ok(1, Pin.newBuilder().setPinId(1).build())
              : Replies.ok(1);
        };
  }

  @AfterEach
  void close() {
    client.close();
    node.close();
  }

  @Test
  void everyReadOfABucketsContentsRequiresTheMark() {
    ListQuery all = ListQuery.of(BUCKET);
    Snapshot snapshot = strict.snapshot();
    List<ThrowingCallable> reads =
        List.of(
            () -> strict.stat(BUCKET, "k"),
            () -> strict.list(all),
            () -> strict.summarize(BUCKET, ""),
            () -> strict.versions().stat(BUCKET, "k", "null"),
            () -> strict.versions().list(all),
            () -> strict.uploads().list(BUCKET, "").iterator().next(),
            () -> strict.uploads().parts(BUCKET, "k"),
            () -> snapshot.list(all),
            () -> snapshot.versions().list(all),
            () -> snapshot.uploads().parts(BUCKET, "k"),
            () -> snapshot.scan(snapshot.ranges().get(0), false).iterator().next());

    assertThat(reads).allSatisfy(read -> assertThatThrownBy(read).hasMessageContaining("unmarked"));
  }

  @Test
  void theReadsThatServeAWriteDoNot() {
    assertThat(strict.uploads().isBegunInSteps(BUCKET, PutOp.of("k", 1, "e"))).isFalse();
  }
}
