package quarry.meta.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Takes from the machine's load the work that runs at a lowered priority. A compaction fills a core
 * for seconds, yet gives way to every check. Used on one thread.
 */
final class UrgentLoad {
  private CpuTicks last = CpuTicks.NONE;

  /** Returns the load since the last call, less the work that could have waited. */
  double sample() {
    double load = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    return load - niceShare(CpuTicks.read());
  }

  double niceShare(CpuTicks machine) {
    CpuTicks spent = machine.minus(last);
    last = machine;
    return spent.shareOf((double) spent.nice());
  }
}
