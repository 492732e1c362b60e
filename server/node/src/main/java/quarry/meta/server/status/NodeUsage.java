package quarry.meta.server.status;

import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.state.CurrentNamespace;

/** What a status says of the node's disk, keys and busiest buckets. */
public record NodeUsage(SpaceWatch space, CurrentNamespace state, BusiestNames buckets) {
  /** Returns the one bucket that a request is for, or else the empty string. */
  public static String bucketOf(Request request) {
    return switch (request.getOperationCase()) {
      case STAT -> request.getStat().getBucket();
      case STAT_MANY -> request.getStatMany().getBucket();
      case STAT_BUCKET -> request.getStatBucket().getBucket();
      case LIST_OBJECTS -> request.getListObjects().getBucket();
      case WRITE -> request.getWrite().getBucket();
      default -> "";
    };
  }

  NodeStatus describe(NodeStatus status, Request asking) {
    NodeStatus.Builder described = space.describe(status.toBuilder());
    if (asking.getCallerBucketsCount() == 0) {
      described.setKeys(state.namespace().totals().objects()).addAllBusiestBuckets(buckets.top());
    }
    return described.build();
  }
}
