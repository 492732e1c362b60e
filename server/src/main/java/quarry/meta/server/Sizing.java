package quarry.meta.server;

import java.nio.file.Path;
import java.time.Duration;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.storage.StorageOptions;
import quarry.meta.storage.log.LogOptions;

/** Turns a node's configuration, and the machine that it is on, into each part's settings. */
final class Sizing {
  private final NodeConfig config;
  private final NodeConfig.Tuning tuning;
  private final long heapBytes = Runtime.getRuntime().maxMemory();

  Sizing(NodeConfig config) {
    this.config = config;
    this.tuning = config.tuning().resolved();
  }

  boolean isVoter() {
    return config.role() == NodeConfig.Role.VOTER;
  }

  StorageOptions storage() {
    int tailBytes = Math.clamp(heapBytes / 32, 1 << 20, 64 << 20);
    return new StorageOptions(
        Path.of(config.dataDir()),
        config.clusterId(),
        config.id(),
        isVoter(),
        LogOptions.forRetention(tuning.logRetentionBytes(), tailBytes, isVoter()),
        tuning.memoryBytes(),
        StorageOptions.defaultMarkFolder());
  }

  ReplicaSettings replica() {
    return new ReplicaSettings(
        config.self(),
        config.voters(),
        tuning.logRetentionBytes(),
        Duration.ofMillis(tuning.maxLagMs()),
        tuning.maxChildren(),
        tuning.snapshotBytesPerSecond(),
        ReplicaSettings.DEFAULT_BATCH_BYTES);
  }

  /** A voter keeps its heap for writes in flight, and serves few reads. */
  long cacheBytes() {
    return isVoter() ? heapBytes / 8 : heapBytes * 2 / 5;
  }

  int requestLoops() {
    return Math.min(Runtime.getRuntime().availableProcessors(), isVoter() ? 2 : 8);
  }

  Duration auditInterval() {
    return Duration.ofMillis(tuning.auditIntervalMs());
  }
}
