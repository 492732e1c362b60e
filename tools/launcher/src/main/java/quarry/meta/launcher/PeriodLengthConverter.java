package quarry.meta.launcher;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import quarry.meta.ledgerview.billing.PeriodLength;

/** Parses {@code --billing-period}. */
public final class PeriodLengthConverter implements ITypeConverter<PeriodLength> {
  public static final String DESCRIPTION =
      "Such as 1d, 1h or 2s, counted from 1970-01-01 UTC. Default: as in the database, or else 1d.";

  @Override
  public PeriodLength convert(String text) {
    Duration length = new DurationConverter().convert(text);
    try {
      return new PeriodLength(length.toMillis());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
