package quarry.meta.gateway.s3;

import io.netty.handler.codec.DateFormatter;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * S3's two ways to write a time. Both show whole seconds, as S3 does, so that a listing and a HEAD
 * agree about an object.
 */
@SuppressWarnings("JavaUtilDate") // Netty's formatter takes nothing else.
final class Dates {
  private Dates() {}

  static long seconds(long epochMillis) {
    return Math.floorDiv(epochMillis, 1000);
  }

  static String http(long epochMillis) {
    return DateFormatter.format(new Date(epochMillis));
  }

  /** Reads a date header as epoch seconds. HTTP says to ignore one that is malformed. */
  static OptionalLong parseHttp(@Nullable String header) {
    Date date = header == null ? null : DateFormatter.parseHttpDate(header);
    return date == null ? OptionalLong.empty() : OptionalLong.of(seconds(date.getTime()));
  }

  /** Runs once for each listed object, so it avoids DateTimeFormatter's general machinery. */
  static void appendIso(StringBuilder out, long epochMillis) {
    LocalDateTime time = LocalDateTime.ofEpochSecond(seconds(epochMillis), 0, ZoneOffset.UTC);
    twoDigits(out, time.getYear() / 100);
    twoDigits(out, time.getYear() % 100).append('-');
    twoDigits(out, time.getMonthValue()).append('-');
    twoDigits(out, time.getDayOfMonth()).append('T');
    twoDigits(out, time.getHour()).append(':');
    twoDigits(out, time.getMinute()).append(':');
    twoDigits(out, time.getSecond()).append(".000Z");
  }

  private static StringBuilder twoDigits(StringBuilder out, int value) {
    return out.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
  }
}
