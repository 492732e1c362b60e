package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.AsciiString;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.rows.Words;

/**
 * S3's two ways to write a time. Both show whole seconds, as S3 does, so that a listing and a HEAD
 * agree about an object. One is written for each object that is read, so they fill in digits, and
 * avoid the general machinery of a formatter.
 */
final class Dates {
  private static final int SECONDS_PER_DAY = 86_400;
  private static final byte[] HTTP_FORM = "Thu, 01 Jan 1970 00:00:00 GMT".getBytes(US_ASCII);
  private static final byte[] WEEKDAYS = "MonTueWedThuFriSatSun".getBytes(US_ASCII);
  private static final byte[] MONTHS = "JanFebMarAprMayJunJulAugSepOctNovDec".getBytes(US_ASCII);

  private static final long MIDNIGHT = Words.get("00:00:00".getBytes(US_ASCII), 0);

  // The two obsolete forms that HTTP still requires a server to read.
  private static final DateTimeFormatter ASCTIME =
      DateTimeFormatter.ofPattern("EEE MMM ppd HH:mm:ss uuuu", Locale.US).withZone(ZoneOffset.UTC);
  private static final DateTimeFormatter RFC_850 =
      new DateTimeFormatterBuilder()
          .appendPattern("EEEE, dd-MMM-")
          .appendValueReduced(ChronoField.YEAR, 2, 2, 1970)
          .appendPattern(" HH:mm:ss 'GMT'")
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);

  private Dates() {}

  static long seconds(long epochMillis) {
    return Math.floorDiv(epochMillis, 1000);
  }

  /** As {@code Tue, 05 Jan 2027 11:46:41 GMT}. */
  static AsciiString http(long epochMillis) {
    LocalDate date = LocalDate.ofEpochDay(day(epochMillis));
    byte[] out = HTTP_FORM.clone();
    System.arraycopy(WEEKDAYS, 3 * (date.getDayOfWeek().getValue() - 1), out, 0, 3);
    twoDigits(out, 5, date.getDayOfMonth());
    System.arraycopy(MONTHS, 3 * (date.getMonthValue() - 1), out, 8, 3);
    year(out, 12, date);
    timeOfDay(out, 17, epochMillis);
    return new AsciiString(out, false);
  }

  /** Reads a date header as epoch seconds, or returns nothing if it is absent or malformed. */
  static OptionalLong parseHttp(@Nullable String header) {
    if (header == null) {
      return OptionalLong.empty();
    }
    DateTimeFormatter form =
        switch (header.indexOf(',')) {
          case -1 -> ASCTIME;
          case 3 -> DateTimeFormatter.RFC_1123_DATE_TIME;
          default -> RFC_850;
        };
    try {
      return OptionalLong.of(
          form.withResolverStyle(ResolverStyle.STRICT)
              .parse(header.replace(" UTC", " GMT"), Instant::from)
              .getEpochSecond());
    } catch (DateTimeParseException _) {
      return OptionalLong.empty();
    }
  }

  /** Formats a listing's times. Neighbours are mostly of one day, so the last date is kept. */
  static final class IsoWriter {
    static final String FORM = "1970-01-01T00:00:00.000Z";

    private final byte[] date = FORM.getBytes(US_ASCII);
    private long day;

    /** Fills in a copy of {@link #FORM}. */
    void fill(byte[] out, int at, long epochMillis) {
      if (day(epochMillis) != day) {
        day = day(epochMillis);
        LocalDate local = LocalDate.ofEpochDay(day);
        year(date, 0, local);
        twoDigits(date, 5, local.getMonthValue());
        twoDigits(date, 8, local.getDayOfMonth());
      }
      Words.set(out, at, Words.get(date, 0));
      Words.set(out, at + Long.BYTES, Words.get(date, Long.BYTES));
      timeOfDay(out, at + 11, epochMillis);
    }
  }

  private static long day(long epochMillis) {
    return Math.floorDiv(seconds(epochMillis), SECONDS_PER_DAY);
  }

  private static void year(byte[] out, int at, LocalDate date) {
    twoDigits(out, at, date.getYear() / 100);
    twoDigits(out, at + 2, date.getYear() % 100);
  }

  /** Writes {@code 11:46:41} as one word, dividing its three numbers by ten at once. */
  private static void timeOfDay(byte[] out, int at, long epochMillis) {
    int second = Math.floorMod(seconds(epochMillis), SECONDS_PER_DAY);
    long numbers = second / 3600 | (long) (second / 60 % 60) << 24 | (long) (second % 60) << 48;
    long tens = ((numbers * 103) >>> 10) & 0x000F00000F00000FL;
    Words.set(out, at, MIDNIGHT + tens + ((numbers - 10 * tens) << Byte.SIZE));
  }

  private static void twoDigits(byte[] out, int at, int value) {
    out[at] = (byte) ('0' + value / 10);
    out[at + 1] = (byte) ('0' + value % 10);
  }
}
