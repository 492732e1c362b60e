package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One {@code reset-time}. The cluster keeps each as a setting, so that a reader which has missed
 * its entry still learns of it.
 */
public record TimeReset(long fromMs, long toMs) {
  /** Followed by a number of a fixed width, which counts the resets. */
  public static final String PREFIX = "time-reset/";

  /** Those among a cluster's settings, oldest first. */
  public static List<TimeReset> in(Map<String, ByteString> settings) {
    return new TreeMap<>(settings)
        .entrySet().stream()
            .filter(setting -> setting.getKey().startsWith(PREFIX))
            .map(setting -> parse(setting.getValue().toStringUtf8()))
            .toList();
  }

  public static String nameOf(long number) {
    return PREFIX + String.valueOf(10_000_000_000L + number).substring(1);
  }

  public ByteString value() {
    return ByteString.copyFromUtf8(Instant.ofEpochMilli(fromMs) + " " + Instant.ofEpochMilli(toMs));
  }

  private static TimeReset parse(String value) {
    int space = value.indexOf(' ');
    return new TimeReset(
        Instant.parse(value.substring(0, space)).toEpochMilli(),
        Instant.parse(value.substring(space + 1)).toEpochMilli());
  }
}
