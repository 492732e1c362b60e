package quarry.meta.protocol;

/** Makes callers' text safe to show in a message, a log line or a terminal. */
public final class Texts {
  /** Enough to recognise a key by. */
  private static final int QUOTED_CHARACTERS = 200;

  private Texts() {}

  /** Returns the text in quotes, shortened, and with control characters escaped. */
  public static String quote(String text) {
    if (text.codePointCount(0, text.length()) <= QUOTED_CHARACTERS) {
      return "'" + escape(text) + "'";
    }
    return "'" + escape(text.substring(0, text.offsetByCodePoints(0, QUOTED_CHARACTERS))) + "...'";
  }

  /** Returns the text with each control character written as {@code \xNN}. */
  public static String escape(String text) {
    StringBuilder out = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (Character.isISOControl(c)) {
        out.append(String.format("\\x%02x", (int) c));
      } else {
        out.append(c);
      }
    }
    return out.toString();
  }
}
