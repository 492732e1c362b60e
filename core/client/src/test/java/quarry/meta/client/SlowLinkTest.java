package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ObjectRecord;

class SlowLinkTest {
  @Test
  void aReplyThatTakesLongerThanAPingMayIsAwaitedWhileItsBytesArrive() {
    ByteString body = ByteString.copyFrom(new byte[6_000]);
    AtomicInteger asked = new AtomicInteger();
    try (StubNode node = new StubNode(1)) {
      node.bytesPerSecond = 1_000;
      node.script =
          request -> {
            asked.incrementAndGet();
            return Replies.ok(1, ObjectRecord.newBuilder().setBody(body).build());
          };
      try (QuarryClient client =
          QuarryClient.builder(List.of(node.address()))
              .ioThreads(1)
              .connectionsPerNode(1)
              .timeout(Duration.ofSeconds(30))
              .build()) {
        assertThat(client.stat("bucket", "key").object().orElseThrow().body()).contains(body);
      }
    }
    assertThat(asked).hasValue(1);
  }
}
