package quarry.meta.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.OptionalDouble;
import quarry.meta.server.loop.ThreadPlacement;

/**
 * Takes from the machine's load the work that runs at a lowered priority. A compaction fills a core
 * for seconds, yet gives way to every check. Used on one thread.
 */
final class UrgentLoad {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final boolean hasQuota =
      Runtime.getRuntime().availableProcessors() < CpuTicks.ownCores().bitCount();
  private CpuTicks last = CpuTicks.NONE;
  private long lastLoopTicks;

  /** Returns the load since the last call, less the work that could have waited. */
  double sample() {
    return sample(
        CpuTicks.read(),
        ThreadPlacement.loweredLoopTicks(),
        hasQuota ? OptionalDouble.of(SYSTEM.getCpuLoad()) : OptionalDouble.empty());
  }

  /**
   * Takes the totals so far, and how much of a container's quota was used, if there is one.
   *
   * @param loopTicks the part of the time at a lowered priority that went on requests
   */
  double sample(CpuTicks cores, long loopTicks, OptionalDouble ofQuota) {
    CpuTicks spent = cores.minus(last);
    long couldWait =
        spent.nice() - Math.clamp(loopTicks - lastLoopTicks, 0, Math.max(0, spent.nice()));
    last = cores;
    lastLoopTicks = loopTicks;
    double busy = spent.shareOf((double) (spent.all() - spent.idle() - spent.stolen()));
    return ofQuota.orElse(busy) - spent.shareOf((double) couldWait);
  }
}
