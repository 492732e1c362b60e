package quarry.meta.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

/** What the client says of a handover. The seed's directory always names term 0. */
class HandoverTest {
  private final StubNode node = new StubNode(1);
  private final StubNode follower = new StubNode(1);
  private final AtomicInteger requests = new AtomicInteger();

  @AfterEach
  void close() {
    node.close();
    follower.close();
  }

  @Test
  void aSeedWithAnOldTermDoesNotMakeAFailedHandoverASuccess() {
    statusAfter(asked -> leader("a", 5).build());

    assertThatThrownBy(() -> handOver("", 3)).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void aLeaderThatIsElectedAgainIsAskedAgain() {
    statusAfter(asked -> leader(asked < 2 ? "a" : "b", 5 + asked).build());

    handOver("", 60);

    assertThat(requests).hasValue(2);
  }

  @Test
  @Tag("slow")
  void aDeposedLeaderDoesNotPassForTheSuccessor() {
    follower.script = request -> Replies.ok(1, leader("b", 6).build());
    VoterStatus other = VoterStatus.newBuilder().setId("b").setAddress(follower.address()).build();
    statusAfter(asked -> leader("a", 5).addVoters(other).build());

    assertThatThrownBy(() -> handOver("", 3)).isInstanceOf(UnavailableException.class);
    assertThat(requests).hasValue(0);
    assertThatThrownBy(() -> handOver("a", 3)).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void aHandoverIsNotAskedForAgainWhileItsOutcomeCannotBeSeen() {
    long seenAt = System.nanoTime() + Duration.ofSeconds(4).toNanos();
    statusAfter(
        asked ->
            asked > 0 && System.nanoTime() - seenAt < 0
                ? null
                : leader("voter-" + asked, asked).build());

    handOver("", 60);

    assertThat(requests).hasValue(1);
  }

  private static NodeStatus.Builder leader(String id, long term) {
    return NodeStatus.newBuilder().setId(id).setRole("leader").setTerm(term);
  }

  /** Gives the node's status by the number of handovers that have been asked for. */
  private void statusAfter(IntFunction<@Nullable NodeStatus> statuses) {
    node.script =
        request -> {
          if (request.hasAdmin()) {
            return Replies.ok(requests.incrementAndGet());
          }
          NodeStatus status = statuses.apply(requests.get());
          return status == null ? null : Replies.ok(1, status);
        };
  }

  private void handOver(String id, int seconds) {
    try (QuarryClient client =
        QuarryClient.builder(List.of(node.address()))
            .timeout(Duration.ofSeconds(seconds))
            .build()) {
      client.admin().transferLeader(id);
    }
  }
}
