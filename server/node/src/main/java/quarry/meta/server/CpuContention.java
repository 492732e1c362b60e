package quarry.meta.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Tells a machine that other programs have filled from one that this node fills. Only in the first
 * case would another voter lead any better. Used on one thread.
 */
final class CpuContention {
  /**
   * Well under the time that a leader takes to give way, so all voters see a shared cause first.
   */
  static final long INTERVAL_MS = 200;

  private static final double MAX_IDLE = 0.03;

  /** More than the kernel spends on a leader's packets, even where they go through a tunnel. */
  private static final double MIN_OTHERS = 0.4;

  /** So many intervals in a row must agree, to begin or to end it. */
  private static final int LASTING = 3;

  private static final double NANOS_PER_TICK = 1e7;

  private CpuTicks last = CpuTicks.NONE;
  private long lastOwnNanos;
  private boolean contended;
  private int dissenting;

  boolean sample() {
    return sample(
        CpuTicks.read(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime());
  }

  /** Takes the totals so far. Work of low priority takes nothing from a leader. */
  boolean sample(CpuTicks machine, long ownNanos) {
    CpuTicks spent = machine.minus(last);
    double own = (ownNanos - lastOwnNanos) / NANOS_PER_TICK;
    last = machine;
    lastOwnNanos = ownNanos;
    boolean seemsSo =
        spent.shareOf((double) spent.idle()) < MAX_IDLE
            && spent.shareOf(spent.all() - spent.nice() - own) > MIN_OTHERS;
    dissenting = seemsSo == contended ? 0 : dissenting + 1;
    if (dissenting == LASTING) {
      contended = seemsSo;
      dissenting = 0;
    }
    return contended;
  }
}
