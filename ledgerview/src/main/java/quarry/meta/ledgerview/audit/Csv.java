package quarry.meta.ledgerview.audit;

import java.util.regex.Pattern;

/** Quotes text for CSV. Dropping one leading apostrophe always gives the text back. */
final class Csv {
  private static final String NEEDS_APOSTROPHE = "=+-@'\t\r\n";

  private static final String MONTH =
      "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
          + "|sep(?:t(?:ember)?)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";

  /** What a spreadsheet reads as a number, date, time or truth value, even in quotes. */
  private static final Pattern VALUE =
      Pattern.compile(
          "true|false|(?=.*\\d)(?:\\d|%1$s)(?:[\\d.e-]|[ap]m?|%1$s)*".formatted(MONTH),
          Pattern.CASE_INSENSITIVE);

  /** A storage class may hold other signs too, as in 1/2, 50%, $5 and #N/A. */
  private static final Pattern VALUE_WITH_SIGNS = Pattern.compile("#.*|(?=.*\\d).*[^\\w.-].*");

  private Csv() {}

  /** Text that a spreadsheet would run as a formula gets a leading apostrophe. */
  static String text(String text) {
    return quote(text, !text.isEmpty() && NEEDS_APOSTROPHE.indexOf(text.charAt(0)) >= 0);
  }

  /** So does a name that it would turn into something else, as 007 into 7. */
  static String name(String name) {
    boolean isValue = VALUE.matcher(name).matches() || VALUE_WITH_SIGNS.matcher(name).matches();
    return isValue ? quote(name, true) : text(name);
  }

  private static String quote(String text, boolean guarded) {
    return (guarded ? "\"'" : "\"") + text.replace("\"", "\"\"") + '"';
  }
}
