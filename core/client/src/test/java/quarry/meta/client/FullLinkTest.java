package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;

class FullLinkTest {
  /** Of 1 MB each, and so far more than the sockets' buffers hold. */
  private static final int BATCHES = 100;

  @Test
  void writesThatEndedBeforeTheLinkHadRoomAreNotSentLater() {
    List<DeleteOp> batch =
        Stream.generate(() -> DeleteOp.of("k".repeat(1000))).limit(1000).toList();
    AtomicInteger arrived = new AtomicInteger();
    try (StubNode node = new StubNode(1);
        QuarryClient client = QuarryClient.connect(node.address())) {
      client.delete("bucket", "opens the session");
      node.script =
          request -> {
            arrived.addAndGet(request.getWrite().hasBatch() ? 1 : 0);
            return Replies.ok(1);
          };
      node.deaf = true;
      AsyncSession hasty = client.withTimeout(Duration.ofSeconds(1)).async();
      Stream.generate(() -> hasty.batch("bucket", batch).exceptionally(failure -> null))
          .limit(BATCHES)
          .toList()
          .forEach(write -> write.join());

      node.deaf = false;
      client.delete("bucket", "comes after all that was sent");
    }
    assertThat(arrived).hasValueLessThan(BATCHES / 2);
  }
}
