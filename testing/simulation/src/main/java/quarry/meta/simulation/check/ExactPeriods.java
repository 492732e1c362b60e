package quarry.meta.simulation.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.simulation.world.Violation;

/**
 * P4 for bills: at its index, the meter has closed exactly the periods that the log's time has
 * passed, and each holds the integral of what was stored. One that is incomplete may hold less.
 */
public final class ExactPeriods {
  private static final String NAME = "P4 exact periods";

  private final History history;
  private long highestIndex;
  private long closedUntilMs;

  ExactPeriods(History history) {
    this.history = history;
  }

  /** Checks what one transaction has made visible. */
  public void onCommitted(long index, List<PeriodUsage> closed, PeriodLength length) {
    Violation.unless(index >= highestIndex, NAME, () -> "the meter fell to " + index);
    highestIndex = index;
    closed.forEach(usage -> check(usage, index));
    long nowMs = history.step(index).timeMs();
    Violation.unless(
        closedUntilMs == 0 || nowMs < closedUntilMs + length.millis(),
        NAME,
        () -> "at index " + index + " the period from " + closedUntilMs + " is still open");
  }

  public long highestIndex() {
    return highestIndex;
  }

  private void check(PeriodUsage usage, long index) {
    ClosedPeriod period = usage.period();
    Violation.unless(
        (closedUntilMs == 0 || period.startMs() == closedUntilMs)
            && period.lastIndex() < index
            && history.step(period.lastIndex() + 1).timeMs() >= period.endMs(),
        NAME,
        () -> period + " was closed at index " + index + ", after " + closedUntilMs);
    closedUntilMs = period.endMs();
    onFilled(index, usage);
  }

  /** Checks the amounts of a closed period, which may have been measured a second time. */
  public void onFilled(long index, PeriodUsage usage) {
    ClosedPeriod period = usage.period();
    Map<Object, Long> owed = integral(period, index);
    Map<Object, Long> billed = new HashMap<>();
    usage.rows().forEach(row -> billed.put(row.key().getFirst(), (Long) row.values().getFirst()));
    for (ViewRow row : usage.ownerRows()) {
      billed.put(
          List.of(row.key().getFirst(), row.key().getLast()), (Long) row.values().getFirst());
    }
    Violation.unless(
        period.complete()
            ? billed.equals(owed) && history.step(period.lastIndex()).timeMs() < period.endMs()
            : billed.entrySet().stream()
                .allMatch(row -> row.getValue() <= owed.getOrDefault(row.getKey(), 0L)),
        NAME,
        () -> period + " has " + billed + " and not " + owed);
  }

  /**
   * By bucket, and also by bucket and owner. What exists at an index is held until the time of the
   * next.
   */
  private Map<Object, Long> integral(ClosedPeriod period, long index) {
    Map<Object, Long> owed = new HashMap<>();
    for (long at = index - 1; at >= 0 && history.step(at + 1).timeMs() > period.startMs(); at--) {
      long heldMs =
          Math.min(history.step(at + 1).timeMs(), period.endMs())
              - Math.max(history.step(at).timeMs(), period.startMs());
      History.Contents contents = history.contentsAt(at);
      for (String bucket : heldMs > 0 ? contents.buckets() : Set.<String>of()) {
        String owner = contents.config(bucket).getOwner();
        long bytes = contents.bytesIn(bucket);
        if (bytes > 0) {
          owed.merge(bucket, bytes * heldMs, Long::sum);
          if (!owner.isEmpty()) {
            owed.merge(List.of(bucket, owner), bytes * heldMs, Long::sum);
          }
        }
      }
    }
    return owed;
  }
}
