package quarry.meta.requests;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Keeps each caller to the history that it has seen. Voters that are created or restored again
 * under one cluster id begin another, in which the caller's indexes and write session mean
 * something else.
 */
public final class HistoryGuard {
  static final Reply OTHER =
      Replies.error(
          ErrorCode.WRONG_CLUSTER,
          "the cluster has another history than the one that this caller has seen: its voters were"
              + " created again, restored, or started from old disks");

  private static final Reply NOT_YET =
      Replies.unavailable("this node has not applied the start of the caller's history");

  private HistoryGuard() {}

  /** The refusal of a request that names another cluster, or null. */
  public static @Nullable Reply objectionToCluster(Request request, String clusterId) {
    return request.getClusterId().isEmpty() || request.getClusterId().equals(clusterId)
        ? null
        : Replies.error(ErrorCode.WRONG_CLUSTER, "this is cluster " + clusterId);
  }

  /** The refusal of a write or admin change that is meant for another history, or null. */
  public static @Nullable Reply objectionToWrite(Request request, ReadGate gate) {
    if (!differ(request, gate)) {
      return null;
    }
    return gate.historyId() != 0 && gate.isServing() ? OTHER : NOT_YET;
  }

  /** Has the reply name this node's history, if the caller has asked. */
  public static Consumer<Reply> telling(Request request, ReadGate gate, Consumer<Reply> done) {
    return isAsked(request, gate)
        ? reply -> done.accept(reply.toBuilder().setHistoryId(gate.historyId()).build())
        : done;
  }

  static boolean isAsked(Request request, ReadGate gate) {
    return request.getHistoryId() == 0 && request.hasHistoryId() && gate.historyId() != 0;
  }

  /** Whether the caller names a history that this node does not hold, or not yet. */
  static boolean differ(Request request, ReadGate gate) {
    return request.getHistoryId() != 0 && request.getHistoryId() != gate.historyId();
  }
}
