package quarry.meta.server.status;

import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.OutdatedCallers;
import quarry.meta.server.metrics.BusiestNames;
import quarry.meta.server.metrics.ProxyMetrics;
import quarry.meta.server.space.SpaceWatch;
import quarry.meta.server.state.CurrentNamespace;

/** What a status says of the node's disk, keys, busiest buckets and outdated callers. */
public record NodeUsage(
    SpaceWatch space,
    CurrentNamespace state,
    BusiestNames buckets,
    ProxyMetrics proxied,
    OutdatedCallers outdated) {
  public NodeStatus describe(NodeStatus status, Request asking) {
    NodeStatus.Builder described = space.describe(status.toBuilder());
    if (asking.getCallerBucketsCount() == 0) {
      described
          .setKeys(state.namespace().totals().objects())
          .addAllBusiestBuckets(buckets.top())
          .addAllProxiedReads(proxied.busiest())
          .addAllOutdatedCallers(outdated.list());
    }
    return described.build();
  }
}
