package quarry.meta.requests;

import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.history.Lineage.Verdict;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Keeps each caller to the history that it has seen. Voters that are created or restored again
 * under one cluster id begin another, in which the caller's indexes and write session mean
 * something else. Voters that all go back to old disks keep the history's id, and are told by their
 * eras.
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
    return !mayYetLearnId(request, gate) && gate.isServing() ? OTHER : NOT_YET;
  }

  /** Has the reply name this node's history and its own era, if the caller has asked. */
  public static Reply toldIfAsked(Request request, ReadGate gate, Reply reply) {
    return isAsked(request, gate) ? told(request, gate, reply) : reply;
  }

  static boolean isAsked(Request request, ReadGate gate) {
    return request.hasSeenEra() || (asksForId(request) && gate.historyId() != 0);
  }

  /** Whether the caller names a history that this node does not hold, or not yet. */
  static boolean differ(Request request, ReadGate gate) {
    return mayYetLearnId(request, gate) || isOfOtherLog(request, gate, gate.appliedIndex());
  }

  /** The same, for any of a call's reads. */
  static boolean differ(Call read, ReadGate gate) {
    return differ(read.request(), gate) || isAnyOfOtherLog(read, gate, gate.appliedIndex());
  }

  static Reply told(Call read, ReadGate gate, Reply reply) {
    return isAnyOfOtherLog(read, gate, reply.getIndex())
        ? OTHER
        : told(read.request(), gate, reply);
  }

  static Reply told(Request request, ReadGate gate, Reply reply) {
    // The log may have reached the caller's index only since the request was let in. A write has
    // happened all the same, but gets no era, so that the caller's next request is refused.
    if (isOfOtherLog(request, gate, reply.getIndex())) {
      return request.hasWrite() ? reply : OTHER;
    }
    Reply.Builder told = reply.toBuilder();
    if (asksForId(request)) {
      told.setHistoryId(gate.historyId());
    }
    if (request.hasSeenEra()) {
      Lineage lineage = gate.lineage();
      told.setEra(lineage.eraAt(reply.getIndex())).setEraGoesInTokens(lineage.keepsEveryEra());
    }
    return told.build();
  }

  private static boolean asksForId(Request request) {
    return request.getHistoryId() == 0 && request.hasHistoryId();
  }

  private static boolean mayYetLearnId(Request request, ReadGate gate) {
    return request.getHistoryId() != 0 && gate.historyId() == 0;
  }

  /** The reads of a batch share a history and an era, but each session has seen its own index. */
  private static boolean isAnyOfOtherLog(Call read, ReadGate gate, long committedIndex) {
    PlainReads batch = read.batch();
    Lineage lineage = gate.lineage();
    for (int i = 1; batch != null && i < batch.count(); i++) {
      LogPosition seen = LogPosition.ofEra(batch.get(i).seenIndex, read.request().getSeenEra());
      if (lineage.judge(seen, committedIndex) == Verdict.OTHER_LOG) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOfOtherLog(Request request, ReadGate gate, long committedIndex) {
    return gate.lineage().judge(LogPosition.seenBy(request), committedIndex) == Verdict.OTHER_LOG;
  }
}
