package quarry.meta.simulation.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.Forwarder;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;

/** Writes as JSON and S3 callers do: through the {@link Forwarder} of any node. */
public final class HttpWrites {
  private final Cluster cluster;
  private final long timeoutNanos;
  private final double holdChance;
  private final boolean takesRetries;
  private final Map<Node, Forwarder> forwarders = new HashMap<>();

  /**
   * @param holdChance see {@link SimClient#setHoldChance}
   */
  public HttpWrites(Cluster cluster, long timeoutNanos, double holdChance) {
    this.cluster = cluster;
    this.timeoutNanos = timeoutNanos;
    this.holdChance = holdChance;
    this.takesRetries = cluster.requiredLevel() >= FormatLevel.OLDEST_SERVED;
  }

  /** Whether the cluster has honoured idempotency keys from its start. */
  boolean takesRetries() {
    return takesRetries;
  }

  /** Null if the chosen node is down. Two nodes are enough, and each costs a client's polling. */
  @Nullable Node anyFront() {
    List<Machine> all = cluster.machines();
    return cluster.world().dice().pick(List.of(all.getFirst(), all.getLast())).node();
  }

  void write(Node node, Request request, Consumer<Reply> done) {
    forward(
        node,
        request,
        reply -> {
          if (reply.getError() == ErrorCode.OUTCOME_UNKNOWN) {
            cluster.checkers().writes().onGatewayTimeout(request.getWrite());
          }
          done.accept(reply);
        });
  }

  void forward(Node node, Request request, Consumer<Reply> done) {
    forwarders.computeIfAbsent(node, this::newForwarder).handle(Call.of(request, done));
  }

  private Forwarder newForwarder(Node node) {
    SimClient client = new SimClient(cluster, node);
    client.setHoldChance(holdChance);
    return new Forwarder(
        call -> node.handle(call.request(), call::finish),
        node.replica().gate()::historyId,
        (request, _, _, done) -> client.send(request, timeoutNanos, done));
  }
}
