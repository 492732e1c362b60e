package quarry.meta.cli;

import java.time.YearMonth;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a calendar month. */
final class MonthConverter implements ITypeConverter<YearMonth> {
  @Override
  public YearMonth convert(String text) {
    if (!text.matches("\\d{4}-(0[1-9]|1[0-2])")) {
      throw new TypeConversionException("'" + text + "' is not a month like 2027-01");
    }
    return YearMonth.parse(text);
  }
}
