package quarry.meta.simulation.check;

import static quarry.meta.protocol.budget.BudgetLimits.ALLOWANCE_BYTES;

import java.util.Collection;
import java.util.function.ToLongFunction;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.simulation.world.Violation;

/**
 * P9: callers hold no more of a node than its budget. The figures are counted at the sockets, and
 * not taken from the budget's own accounts.
 */
public final class BoundedMemory {
  public static final String NAME = "P9 bounded memory";

  /** What one connection has a node hold. */
  public interface Holder {
    /** Requests that have been let in and not answered, as sent and as parsed. */
    long requestBytes();

    /** Buffers of replies that the caller has not taken. */
    long replyBytes();

    /** Whether it is open, and the node has not decided to close it. */
    boolean isKept();
  }

  private BoundedMemory() {}

  public static void check(String node, BudgetLimits limits, Collection<? extends Holder> all) {
    require(node, "bytes of requests", pooled(all, Holder::requestBytes), limits.requestBytes());
    require(node, "bytes of replies", pooled(all, Holder::replyBytes), limits.replyBytes());
    require(node, "connections", all.stream().filter(Holder::isKept).count(), limits.connections());
  }

  private static long pooled(Collection<? extends Holder> all, ToLongFunction<Holder> bytes) {
    return all.stream()
        .mapToLong(one -> Math.max(0, bytes.applyAsLong(one) - ALLOWANCE_BYTES))
        .sum();
  }

  private static void require(String node, String what, long held, long limit) {
    Violation.unless(
        held <= limit,
        NAME,
        () -> "%s holds %d %s, and may hold %d".formatted(node, held, what, limit));
  }
}
