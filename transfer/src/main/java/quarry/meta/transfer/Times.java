package quarry.meta.transfer;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Texts;

/** Reads the spellings of a time that have only one meaning. */
final class Times {
  private static final DateTimeFormatter ISO =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXX][XX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Times() {}

  static long parseMillis(String text, @Nullable ZoneId usualZone) throws BadRow {
    try {
      if (Character.isLetter(text.charAt(0))) {
        return Instant.from(DateTimeFormatter.RFC_1123_DATE_TIME.parse(text)).toEpochMilli();
      }
      TemporalAccessor time = ISO.parse(text.endsWith("UTC") ? text.replace("UTC", "Z") : text);
      if (time.isSupported(ChronoField.OFFSET_SECONDS)) {
        return Instant.from(time).toEpochMilli();
      } else if (usualZone == null) {
        throw new BadRow(
            "the time " + Texts.quote(text) + " has no zone; give one, as in --time-zone UTC");
      }
      return LocalDateTime.from(time).atZone(usualZone).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new BadRow(
          "the time " + Texts.quote(text) + " is not of the form 2025-03-01T10:00:00Z");
    }
  }
}
