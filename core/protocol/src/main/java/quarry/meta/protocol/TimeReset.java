package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One {@code reset-time}. The cluster keeps each as a setting, so that a reader which has missed
 * its entry still learns of it.
 */
public record TimeReset(long fromMs, long toMs) {
  /** Followed by a number of a fixed width, which counts the resets. */
  public static final String PREFIX = "time-reset/";

  /** The one setting in which release 0.2.0 kept its last reset. It recorded no earlier one. */
  public static final String OLD_SETTING = "time-reset";

  /** Reads {@link #OLD_SETTING}, for which an empty value means that there was no reset. */
  public static Optional<TimeReset> ofOld(ByteString value) {
    return value.isEmpty() ? Optional.empty() : Optional.of(parse(value.toStringUtf8()));
  }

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
