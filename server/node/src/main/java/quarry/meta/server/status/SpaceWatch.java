package quarry.meta.server.status;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Replica;
import quarry.meta.consensus.VoterReplica;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.protocol.wire.DiskStatus;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.storage.DiskReserve;
import quarry.meta.storage.LogRetention;
import quarry.meta.storage.ReplicaStorage;
import quarry.meta.storage.log.ColdLog;
import quarry.meta.storage.log.FileLog;

/**
 * Tells a replica what its disk allows and, on the leader, decides whether the cluster has room for
 * new keys. One full disk must not stop a cluster, and equal disks must not all fill. Nor must
 * equal memories.
 */
public final class SpaceWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceWatch.class);
  private static final long PERIOD_MS = 100;

  /** Long enough to hear whether the other voters are short too. */
  private static final int PERIODS_BEFORE_HANDOVER = 20;

  private final ReplicaStorage storage;
  private final LogRetention retention;
  private final LongSupplier flushedIndex;
  private final LogStart logStart;
  private final Replica replica;
  private final Peer self;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("disk-space", true));
  private volatile String problem = "";
  private int periodsShortAlone;

  public SpaceWatch(
      ReplicaStorage storage,
      LogRetention retention,
      LongSupplier flushedIndex,
      Replica replica,
      Peer self) {
    this.flushedIndex = flushedIndex;
    this.self = self;
    this.storage = storage;
    this.retention = retention;
    this.logStart = new LogStart(storage.log());
    this.replica = replica;
  }

  /** Call once the core thread polls the replica. */
  public void start(Executor core) {
    var _ = timer.scheduleWithFixedDelay(() -> measure(core), 0, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  /** Why new keys are refused, or empty. Safe on any thread. */
  public String problem() {
    return problem;
  }

  /** Adds the disk's state, and how far back the log goes. Safe on any thread. */
  NodeStatus.Builder describe(NodeStatus.Builder status) {
    FileLog log = storage.log();
    return status
        .setDisk(disk())
        .setSpaceProblem(problem)
        .setFirstLogIndex(log.coldBaseIndex() + 1)
        .setFirstLogTimeMs(logStart.timeMs())
        .setLogBytes(log.bytesUpTo(Long.MAX_VALUE) + log.cold().bytes());
  }

  private DiskStatus disk() {
    DiskReserve.Reading disk = storage.space().latest();
    return DiskStatus.newBuilder()
        .setTotalBytes(disk.totalBytes())
        .setFreeBytes(disk.freeBytes())
        .setReserveBytes(disk.reserveBytes())
        .setShortOfSpace(disk.isShort())
        .build();
  }

  private void measure(Executor core) {
    try {
      long storeBytes = storage.store().bytes();
      DiskReserve.Reading disk = storage.measureSpace(flushedIndex.getAsLong());
      long logBytes = retention.replayableBytes(storeBytes, storage.requiredLevel());
      boolean isShortOfMemory = storage.store().isShortOfMemory();
      core.execute(() -> act(disk, logBytes, isShortOfMemory));
      storage.store().setShortOfSpace(disk.isShort());
      ColdLog cold = storage.log().cold();
      cold.trim(
          retention.coldBytes(disk, cold.bytes(), logBytes), retention.coldSince(Instant.now()));
    } catch (IOException | StoreException e) {
      // A disk that has failed stops the node at the log's next write.
      LOG.debug("Cannot measure the disk", e);
    }
  }

  private void act(DiskReserve.Reading disk, long logBytes, boolean isShortOfMemory) {
    logStart.poll(replica.gate().appliedIndex());
    replica.onSpace(disk.allow(storage.log().bytesUpTo(Long.MAX_VALUE), logBytes));
    Peer leader = replica.leader();
    if (!(replica instanceof VoterReplica voter) || leader == null || !leader.equals(self)) {
      problem = "";
      return;
    }
    List<NodeInfo> nodes = replica.directory();
    boolean clusterIsShort = isShort(nodes, replica.status().voters().size());
    if (clusterIsShort || disk.isShort()) {
      problem = describe(nodes);
    } else {
      problem = isShortOfMemory ? describeMemory() : "";
    }
    periodsShortAlone = disk.isShort() && !clusterIsShort ? periodsShortAlone + 1 : 0;
    if (periodsShortAlone >= PERIODS_BEFORE_HANDOVER) {
      periodsShortAlone = 0;
      voter.giveWayToOneOf(
          nodes.stream()
              .filter(node -> node.getServing() && !node.getShortOfSpace())
              .map(NodeInfo::getId)
              .toList());
    }
  }

  /** Whether losing the voters that are short would cost the quorum. */
  static boolean isShort(List<NodeInfo> nodes, int voters) {
    long roomy = votersAmong(nodes).filter(voter -> !voter.getShortOfSpace()).count();
    return votersAmong(nodes).anyMatch(NodeInfo::getShortOfSpace) && roomy <= voters / 2;
  }

  /** No fault of a listener may block a write (P1). One that fills up stops by itself. */
  private static Stream<NodeInfo> votersAmong(List<NodeInfo> nodes) {
    return nodes.stream().filter(node -> node.getRole() != NodeInfo.Role.LISTENER);
  }

  private String describeMemory() {
    return "New keys are refused, since the leader, "
        + self.id()
        + ", is short of memory for their filters. Reads and deletes go on. Give the voters more"
        + " memory.";
  }

  private static String describe(List<NodeInfo> nodes) {
    return votersAmong(nodes)
        .filter(NodeInfo::getShortOfSpace)
        .map(NodeInfo::getId)
        .sorted()
        .limit(5)
        .collect(
            Collectors.joining(
                ", ",
                "New keys are refused, since the cluster is short of disk space (on ",
                "). Reads and deletes go on. Delete keys, or enlarge the disks."));
  }

  @Override
  public void close() {
    timer.close();
  }
}
