package quarry.meta.simulation.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.consensus.Watermark;
import quarry.meta.consensus.raft.RaftOptions;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.Zones;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.simulation.world.Dice;
import quarry.meta.simulation.world.World;

/**
 * The shape and settings of one run's cluster. Limits are tiny, so that compaction, catch-up and
 * full windows come up all the time.
 */
public record Setup(
    int voters,
    int listeners,
    long latencyNanos,
    long syncNanos,
    long heartbeatNanos,
    long maxLagNanos,
    long retentionBytes,
    int batchBytes,
    int cachedEntries,
    int maxChildren,
    long snapshotBytesPerSecond,
    boolean mixedPaces,
    WriteLimits writeLimits,
    int zones) {

  /** So few a second that a follower with four children merges their checks. */
  private static final int PROBES_PER_FOLLOWER = 750;

  public static Setup random(Dice dice) {
    int listeners = dice.pick(List.of(0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 5, 7));
    // A wide tree makes followers merge their children's checks.
    boolean wide = listeners >= 5 && dice.chance(0.6);
    Setup setup =
        new Setup(
            dice.pick(List.of(1, 2, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5)),
            listeners,
            dice.scale(50 * World.MICROS, 8 * World.MILLIS),
            dice.scale(100 * World.MICROS, 15 * World.MILLIS),
            dice.chance(0.75) ? RaftOptions.DEFAULT_HEARTBEAT_NANOS : 15 * World.MILLIS,
            dice.pick(List.of(500, 1000, 2000)) * World.MILLIS,
            dice.scale(16, 16_000),
            (int) dice.scale(64, 4_000),
            (int) dice.scale(1, 256) - 1,
            wide ? 6 : dice.between(1, 3),
            dice.scale(4_000, 1_000_000),
            true,
            new WriteLimits(
                (int) dice.scale(4, 256),
                1 << 20,
                (int) dice.scale(64, 4_000),
                dice.between(1, 4),
                (int) dice.scale(2, 16),
                (int) dice.scale(4, 256),
                1024,
                Duration.ofNanos(dice.scale(500 * World.MILLIS, 60 * World.SECONDS)),
                (int) dice.scale(1, 2_000)),
            0);
    return setup.withZones(setup.syncNanos % 4 == 0 ? 2 : 0);
  }

  /** A data centre with ordinary settings, for scripted stories. */
  public static Setup plain(int voters, int listeners) {
    return plain(voters, listeners, 500 * World.MICROS);
  }

  public static Setup plain(int voters, int listeners, long latencyNanos) {
    return new Setup(
        voters,
        listeners,
        latencyNanos,
        2 * World.MILLIS,
        RaftOptions.DEFAULT_HEARTBEAT_NANOS,
        2 * World.SECONDS,
        1 << 20,
        4_000,
        256,
        4,
        1_000_000,
        false,
        WriteLimits.DEFAULT,
        0);
  }

  public Setup withCatchUp(long newRetentionBytes, int chunkBytes, long bytesPerSecond) {
    return new Setup(
        voters,
        listeners,
        latencyNanos,
        syncNanos,
        heartbeatNanos,
        maxLagNanos,
        newRetentionBytes,
        chunkBytes,
        cachedEntries,
        maxChildren,
        bytesPerSecond,
        mixedPaces,
        writeLimits,
        zones);
  }

  public Setup withZones(int count) {
    return new Setup(
        voters,
        listeners,
        latencyNanos,
        syncNanos,
        heartbeatNanos,
        maxLagNanos,
        retentionBytes,
        batchBytes,
        cachedEntries,
        maxChildren,
        snapshotBytesPerSecond,
        mixedPaces,
        writeLimits,
        count);
  }

  public Setup withWriteLimits(WriteLimits limits) {
    return new Setup(
        voters,
        listeners,
        latencyNanos,
        syncNanos,
        heartbeatNanos,
        maxLagNanos,
        retentionBytes,
        batchBytes,
        cachedEntries,
        maxChildren,
        snapshotBytesPerSecond,
        mixedPaces,
        limits,
        zones);
  }

  /** Gives each zone in turn, by the number in a name. */
  public String zoneOf(String name) {
    return zones == 0 ? Zones.NONE : "zone-" + Integer.parseInt(name.replaceAll("\\D", "")) % zones;
  }

  ReplicaSettings replica(Peer self, List<Peer> seeds, boolean voter, long historyId) {
    return new ReplicaSettings(
        self,
        seeds,
        retentionBytes,
        Duration.ofNanos(maxLagNanos),
        voter ? maxChildren : widthOf(self),
        1,
        snapshotBytesPerSecond,
        batchBytes,
        voter ? Duration.ZERO : paceOf(self),
        PROBES_PER_FOLLOWER * Math.max(1, voters - 1),
        zoneOf(self.id()),
        historyId);
  }

  /** From 256 KiB to 2 MiB of each kind, and 32 connections. */
  BudgetLimits budget() {
    long bytes = (256L << 10) << (latencyNanos % 4);
    return new BudgetLimits(bytes, bytes, bytes, 32);
  }

  /** The disks of a random set-up take from half to twice the usual time. */
  long syncNanosOf(String id) {
    return mixedPaces
        ? syncNanos * (1 + Math.floorMod(syncNanos / 4 + id.hashCode(), 4)) / 2
        : syncNanos;
  }

  /** Two in seven listeners of a random set-up are wider than the rest, and displace them. */
  private int widthOf(Peer listener) {
    int luck = Math.floorMod(syncNanos + listener.id().hashCode(), 7);
    return maxChildren + (mixedPaces && luck % 3 == 1 ? 1 + luck / 3 : 0);
  }

  /** A third of the listeners of a random set-up have a pace, of up to 20 ms. */
  private Duration paceOf(Peer listener) {
    long luck = Math.floorMod(latencyNanos + listener.id().hashCode(), 60);
    return Duration.ofMillis(mixedPaces && luck % 3 == 0 ? 1 + luck / 3 : 0);
  }

  RaftOptions raft(
      Peer self, Configuration configuration, boolean trustDisk, Set<Watermark> discarded) {
    return new RaftOptions(
        self,
        configuration.voters(),
        configuration.votersAdded(),
        trustDisk,
        discarded,
        heartbeatNanos,
        batchBytes,
        4 * batchBytes);
  }
}
