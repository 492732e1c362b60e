package quarry.meta.transfer;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.List;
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

  /** By default it would take 31 February for the 28th. */
  private static final DateTimeFormatter HTTP =
      DateTimeFormatter.RFC_1123_DATE_TIME.withResolverStyle(ResolverStyle.STRICT);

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

  /** Whether a time that {@link #parseMillis} takes is written without seconds. */
  static boolean lacksSeconds(String text) {
    return !text.startsWith(":", text.indexOf(':') + 3);
  }

  static long parseMillis(String text, @Nullable ZoneId usualZone) throws BadRow {
    try {
      Matcher iso = ISO.matcher(text);
      if (!iso.matches()) {
        return Instant.from(HTTP.parse(text)).toEpochMilli();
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
      LocalDateTime local = LocalDateTime.of(part[1], part[2], part[3], part[4], part[5], part[6]);
      List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
      if (offsets.size() != 1) {
        throw new BadRow(
            "the time %s %s in %s, as the clocks change; add its offset, as in +01:00"
                .formatted(
                    Texts.quote(text), offsets.isEmpty() ? "is skipped" : "comes twice", zone));
      }
      long seconds = local.toEpochSecond(offsets.getFirst());
      return seconds * 1000 + (long) part[7] * MILLIS_BY_DIGITS[iso.end(7) - iso.start(7)];
    } catch (DateTimeException e) {
      throw new BadRow(
          "the time " + Texts.quote(text) + " is not of the form 2025-03-01T10:00:00Z");
    }
  }
}
