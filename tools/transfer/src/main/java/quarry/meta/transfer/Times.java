package quarry.meta.transfer;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Texts;

/** Reads the spellings of a time that have only one meaning: ISO 8601, and HTTP's. */
public final class Times {
  /** A DateTimeFormatter for the same forms took 43% of the time to read an inventory. */
  private static final Pattern ISO =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)[Tt ](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,3})\\d*)?)?"
              + " ?(?:([Zz]|UTC)|([+-][\\d:]+))?");

  private static final int[] MILLIS_BY_DIGITS = {0, 100, 10, 1};

  private Times() {}

  /** Empty unless the text is a time with a zone. */
  public static Optional<Instant> parseZoned(String text) {
    try {
      return Optional.of(Instant.ofEpochMilli(parseMillis(text, null)));
    } catch (BadRow e) {
      return Optional.empty();
    }
  }

  static long parseMillis(String text, @Nullable ZoneId usualZone) throws BadRow {
    try {
      Matcher iso = ISO.matcher(text);
      if (!iso.matches()) {
        return Instant.from(DateTimeFormatter.RFC_1123_DATE_TIME.parse(text)).toEpochMilli();
      }
      ZoneId zone =
          iso.start(8) >= 0
              ? ZoneOffset.UTC
              : iso.start(9) >= 0 ? ZoneOffset.of(iso.group(9)) : usualZone;
      if (zone == null) {
        throw new BadRow(
            "the time " + Texts.quote(text) + " has no zone; give one, as in --time-zone UTC");
      }
      int[] part = new int[8];
      for (int i = 1; i < part.length; i++) {
        part[i] = iso.start(i) < 0 ? 0 : Integer.parseInt(text, iso.start(i), iso.end(i), 10);
      }
      long seconds =
          ZonedDateTime.of(part[1], part[2], part[3], part[4], part[5], part[6], 0, zone)
              .toEpochSecond();
      return seconds * 1000 + (long) part[7] * MILLIS_BY_DIGITS[iso.end(7) - iso.start(7)];
    } catch (DateTimeException e) {
      throw new BadRow(
          "the time " + Texts.quote(text) + " is not of the form 2025-03-01T10:00:00Z");
    }
  }
}
