package quarry.meta.ledgerview.billing;

import java.util.List;
import quarry.meta.protocol.ClockDoubt;

/**
 * A mirror's finding that the voters' clocks were still right at a time that the cluster doubts.
 *
 * @param fromMs with {@code clockMs}, that of the doubt
 * @param rightMs where the doubt begins instead
 */
public record ClockCheck(long fromMs, long clockMs, long rightMs) {
  /** The cluster's doubts, less the time that has been found right. */
  public static List<ClockDoubt> narrow(List<ClockDoubt> doubts, List<ClockCheck> checks) {
    return doubts.stream().map(doubt -> narrow(doubt, checks)).toList();
  }

  private static ClockDoubt narrow(ClockDoubt doubt, List<ClockCheck> checks) {
    return checks.stream()
        .filter(check -> check.fromMs == doubt.fromMs() && check.clockMs == doubt.clockMs())
        .map(check -> doubt.withSpan(check.rightMs, doubt.toMs(), doubt.isOpen()))
        .findAny()
        .orElse(doubt);
  }
}
