package quarry.meta.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.BirthToken;

/** Birth tokens as text, for JSON, the command line and programs that store them. */
public final class BirthTokens {
  private static final Pattern FORM = Pattern.compile("b1:([0-9a-f]{16}):([0-9]{1,18})");

  private BirthTokens() {}

  public static String format(BirthToken token) {
    return "b1:%016x:%s".formatted(token.getHistoryId(), token.getGeneration());
  }

  /**
   * Reads what {@link #format} wrote.
   *
   * @throws IllegalArgumentException if the text is no birth token
   */
  public static BirthToken parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("Not a birth token: " + Texts.quote(text));
    }
    return of(parts);
  }

  /** Returns the token with which an idempotency key begins, before a colon, or null. */
  public static @Nullable BirthToken inKey(String key) {
    Matcher parts = FORM.matcher(key);
    return parts.lookingAt() && key.startsWith(":", parts.end()) ? of(parts) : null;
  }

  private static BirthToken of(Matcher parts) {
    return BirthToken.newBuilder()
        .setHistoryId(Long.parseUnsignedLong(parts.group(1), 16))
        .setGeneration(Long.parseLong(parts.group(2)))
        .build();
  }
}
