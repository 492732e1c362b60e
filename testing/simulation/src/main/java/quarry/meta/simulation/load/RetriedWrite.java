package quarry.meta.simulation.load;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/**
 * One call of a JSON client that loses answers and patience. It sends several attempts with one
 * idempotency key through any nodes, and some of them overlap.
 */
final class RetriedWrite {
  private static final int ATTEMPTS = 3;

  private final Cluster cluster;
  private final HttpWrites http;
  private final Request write;
  private final String name;
  private final Consumer<Reply> told;
  private @Nullable Request request;
  private @Nullable Reply first;
  private int refusals;

  /**
   * @param told takes each answer that settles the write, or a refusal if every attempt got one
   */
  RetriedWrite(Cluster cluster, HttpWrites http, Request write, Consumer<Reply> told) {
    this.cluster = cluster;
    this.http = http;
    this.told = told;
    this.write = write;
    this.name = "call " + cluster.world().dice().fork().nextLong();
  }

  void start() {
    World world = cluster.world();
    attempt();
    for (int i = 1; i < ATTEMPTS; i++) {
      world.after(world.dice().scale(World.MILLIS, 4 * World.SECONDS), this::attempt);
    }
  }

  private void attempt() {
    Node node = http.anyFront();
    if (request == null && node != null && node.replica().gate().historyId() != 0) {
      request = withKey(node.replica().gate().historyId());
    }
    if (node == null || request == null) {
      onReply(Replies.unavailable("the connection was refused"));
    } else {
      http.forward(node, request, this::onReply);
    }
  }

  /** No run lasts long enough for the first generation of answers to expire. */
  private Request withKey(long historyId) {
    String token = BirthTokens.format(BirthToken.newBuilder().setHistoryId(historyId).build());
    ByteString key = ByteString.copyFromUtf8(token + ":" + name);
    return write.toBuilder().setIdempotency(IdempotencyKeys.chosen(key, write.getWrite())).build();
  }

  private void onReply(Reply reply) {
    if (reply.getError() == ErrorCode.UNAVAILABLE) {
      if (++refusals == ATTEMPTS) {
        told.accept(reply);
      }
    } else if (reply.getError() != ErrorCode.OUTCOME_UNKNOWN) {
      Reply earlier = first;
      if (earlier == null) {
        first = reply;
      } else {
        cluster.world().hit(Probe.SDK_RETRY_ANSWERED, "client");
        Violation.unless(
            reply.getError() == earlier.getError() && reply.getIndex() == earlier.getIndex(),
            "P7 exactly once",
            () -> "two attempts with one idempotency key were told " + earlier + " and " + reply);
      }
      told.accept(reply);
    }
  }
}
