package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ClosePin;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;

/** For some reads, a node of release 0.1.0 makes a check only if a bound on staleness needs one. */
class OldNodeFreshnessTest {
  private static final long APPLIED = 5;
  private static final long CHECKED = 9;

  private final StubNode node = new StubNode(1);
  private final QuarryClient client = QuarryClient.builder(List.of(node.address())).build();

  @BeforeEach
  void lagBehindTheLeader() {
    node.newestLevel = 0;
    node.script =
        request ->
            Replies.ok(
                request.hasMaxStalenessMs() && request.getMaxStalenessMs() == 0
                    ? CHECKED
                    : APPLIED);
  }

  @AfterEach
  void close() {
    client.close();
    node.close();
  }

  @Test
  void defaultReadsGetACheck() {
    Cursor cursor = new Cursor(StubNode.CLUSTER, 1);

    assertThat(client.async().readChanges(cursor, Duration.ZERO).join().index()).isEqualTo(CHECKED);
    assertThat(indexOf(Request.newBuilder().setScan(Scan.newBuilder()))).isEqualTo(CHECKED);
    assertThat(indexOf(Request.newBuilder().setClosePin(ClosePin.newBuilder()))).isEqualTo(CHECKED);
  }

  @Test
  void pinnedAndBoundedReadsDoNot() {
    Request.Builder pinned = Request.newBuilder().setScan(Scan.newBuilder().setPinId(1));
    Request.Builder bounded = Request.newBuilder().setScan(Scan.newBuilder()).setMaxStalenessMs(50);

    assertThat(indexOf(pinned)).isEqualTo(APPLIED);
    assertThat(indexOf(bounded)).isEqualTo(APPLIED);
  }

  private long indexOf(Request.Builder request) {
    return client.send(request.build()).join().getIndex();
  }
}
