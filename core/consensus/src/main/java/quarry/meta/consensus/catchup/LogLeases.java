package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static quarry.meta.consensus.catchup.CatchUpLimits.LEASE_NANOS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Keeps the log for the nodes that are catching up, so that none loses its copy by falling behind.
 * Every node does so from the directory, and so any parent can go on feeding one. A lease begins
 * with a copy's first bytes, and ends when its node serves, or has not advanced for as long as a
 * source keeps a checkpoint. Used on the core thread.
 */
public final class LogLeases {
  /** Beyond the retention. A node indexes its log in its heap, and checks it when it starts. */
  public static final long MAX_BYTES = 1L << 30;

  private static final long LOOK_NANOS = MILLISECONDS.toNanos(500);

  /** How far a node has got. A change in any part is an advance. */
  private record Progress(long copiedBytes, long loggedIndex, long appliedIndex) {}

  private record Lease(Progress progress, long advancedNanos) {}

  private final Log log;
  private final Supplier<List<NodeInfo>> directory;

  /** A node that is paused or has no parent is missing from the directory, and keeps its lease. */
  private final Map<String, Lease> leases = new HashMap<>();

  private long nextLookNanos;
  private long heldAfterIndex = Long.MAX_VALUE;

  public LogLeases(Log log, Supplier<List<NodeInfo>> directory, long now) {
    this.log = log;
    this.directory = directory;
    this.nextLookNanos = now;
  }

  /** Returns the index after which the log is wanted, or {@link Long#MAX_VALUE}. */
  public long heldAfterIndex(long retentionBytes, long now) {
    if (now >= nextLookNanos) {
      nextLookNanos = now + LOOK_NANOS;
      List<NodeInfo> nodes = directory.get();
      nodes.forEach(node -> renew(node, now));
      heldAfterIndex =
          leases.values().stream()
              .filter(lease -> !hasLapsed(lease, now) && isWorthHolding(lease, retentionBytes))
              .mapToLong(lease -> lease.progress().loggedIndex())
              .min()
              .orElse(Long.MAX_VALUE);
      forgetLapsedExcept(nodes, now);
    }
    return heldAfterIndex;
  }

  private void renew(NodeInfo node, long now) {
    Lease old = leases.get(node.getId());
    long copiedBytes =
        node.getCatchingUp()
            ? node.getCopy().getHeldBytes()
            : old == null ? 0 : old.progress().copiedBytes();
    if (node.getNeedsLogAfter() == 0 || (old == null && copiedBytes == 0)) {
      leases.remove(node.getId());
      return;
    }
    Progress latest = new Progress(copiedBytes, node.getNeedsLogAfter(), node.getAppliedIndex());
    if (old == null || !old.progress().equals(latest)) {
      leases.put(node.getId(), new Lease(latest, now));
    }
  }

  /** More log than the copy's own bytes would cost more to keep and send than another copy. */
  private boolean isWorthHolding(Lease lease, long retentionBytes) {
    long index = lease.progress().loggedIndex();
    long lackedBytes = log.bytesUpTo(log.last().getIndex()) - log.bytesUpTo(index);
    return index >= log.base().getIndex()
        && lackedBytes - retentionBytes <= Math.min(lease.progress().copiedBytes(), MAX_BYTES);
  }

  /** A node that stands still in the directory must not pass for a new one. */
  private void forgetLapsedExcept(List<NodeInfo> listed, long now) {
    leases
        .entrySet()
        .removeIf(
            each ->
                hasLapsed(each.getValue(), now)
                    && listed.stream().noneMatch(node -> node.getId().equals(each.getKey())));
  }

  private static boolean hasLapsed(Lease lease, long now) {
    return now - lease.advancedNanos() > LEASE_NANOS;
  }
}
