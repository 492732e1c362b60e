package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.SettingChange;

/**
 * A span of the log's time in which most voters' clocks may have been wrong, because they stepped
 * or nobody watched them. The cluster keeps all such spans in one setting, which billing and the
 * archive go by.
 *
 * @param toMs where the span ends, or while it is open the earliest time at which it can end
 * @param isOpen whether the clocks may still be wrong: the steps are neither undone nor confirmed
 * @param firstStepMs the log's time just before the first step
 * @param netMs the sum of the steps, which is positive if the clocks went forward
 * @param clockMs what the clocks read just after the last step
 */
public record ClockDoubt(
    long fromMs, long toMs, boolean isOpen, long firstStepMs, long netMs, long clockMs) {
  public static final String SETTING = "time-doubts";

  /** Those among a cluster's settings, oldest first. Only the last can be open. */
  public static List<ClockDoubt> in(Map<String, ByteString> settings) {
    return decode(settings.get(SETTING));
  }

  /** The setting's new value, or null if the entry leaves it as it is. */
  public static @Nullable ByteString setBy(ChangeEntry entry) {
    ByteString value = null;
    for (SettingChange change : entry.getSettingsList()) {
      value = change.getName().equals(SETTING) ? change.getValue() : value;
    }
    return value;
  }

  public static List<ClockDoubt> decode(@Nullable ByteString value) {
    return NumberLines.parse(value, n -> new ClockDoubt(n[0], n[1], n[2] == 1, n[3], n[4], n[5]));
  }

  static ByteString encode(List<ClockDoubt> doubts) {
    return NumberLines.format(
        doubts,
        d -> new long[] {d.fromMs, d.toMs, d.isOpen ? 1 : 0, d.firstStepMs, d.netMs, d.clockMs});
  }

  public boolean covers(long timeMs) {
    return timeMs >= fromMs && (isOpen || timeMs < toMs);
  }

  /** Whether pauses and outages alone can have caused it. */
  public boolean mayBeHarmless() {
    return netMs >= -TimeStep.TOLERANCE_MS && fromMs == firstStepMs;
  }

  /** Says what the clocks did, for people. */
  public String steps() {
    if (Math.abs(netMs) <= TimeStep.TOLERANCE_MS) {
      return "the log's time went from %s to %s in an outage that no voter could measure"
          .formatted(Instant.ofEpochMilli(firstStepMs), Instant.ofEpochMilli(clockMs));
    }
    return "most voters' clocks stepped %s by %,d s at %s"
        .formatted(
            netMs > 0 ? "forward" : "back",
            Math.abs(netMs) / 1000,
            Instant.ofEpochMilli(firstStepMs));
  }

  public ClockDoubt withSpan(long newFromMs, long newToMs, boolean staysOpen) {
    return new ClockDoubt(newFromMs, newToMs, staysOpen, firstStepMs, netMs, clockMs);
  }
}
