package quarry.meta.consensus.catchup;

import static quarry.meta.consensus.catchup.CatchUpLimits.LEASE_NANOS;

import java.util.function.Consumer;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.CheckpointRequest;

/**
 * Decides when a voter converts its tables itself. One conversion on its spare cores then replaces
 * one on each small listener of a crowd.
 */
final class RunsOnDemand {
  private final Host host;
  private final Consumer<CheckpointManifest> onConverted;

  private boolean isConverting;
  private long wantedNanos;
  private long refusedUntilNanos;

  RunsOnDemand(Host host, Consumer<CheckpointManifest> onConverted) {
    this.host = host;
    this.onConverted = onConverted;
    this.refusedUntilNanos = host.clock().nanos();
  }

  /** Whether the receiver should get runs. The voter's own work may take half of its cores. */
  boolean isWorthwhileFor(CheckpointRequest request, long now) {
    int cores = host.checkpoints().convertingCores();
    return request.getTakesRuns()
        && cores / 2 >= request.getConvertingCores()
        && now - refusedUntilNanos >= 0;
  }

  /** Starts a conversion, unless one is running. */
  void demand(long now) {
    wantedNanos = now;
    if (!isConverting) {
      isConverting = true;
      host.checkpoints()
          .createRuns(
              runs -> {
                isConverting = false;
                runs.ifPresentOrElse(
                    onConverted, () -> refusedUntilNanos = host.clock().nanos() + LEASE_NANOS);
              });
    }
  }

  void stopIfUnwanted(boolean hasBecomeLeader, long now) {
    if (hasBecomeLeader || now - wantedNanos > LEASE_NANOS) {
      stop();
    }
  }

  void stop() {
    if (isConverting) {
      host.checkpoints().abandonRuns();
    }
  }
}
