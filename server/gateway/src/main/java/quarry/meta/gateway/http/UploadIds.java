package quarry.meta.gateway.http;

import java.util.regex.Pattern;

/** An upload's id as JSON and S3 show it. */
public final class UploadIds {
  private static final Pattern FORM = Pattern.compile("[1-9][0-9]{0,18}");

  /** Above every id. On the wire 0 would mean that no upload is named. */
  private static final long NONE_SUCH = -1;

  private UploadIds() {}

  public static String format(long id) {
    return Long.toUnsignedString(id);
  }

  /** To callers an id is opaque, so a malformed one is simply of no upload. */
  public static long parse(String text) {
    return FORM.matcher(text).matches() ? Long.parseUnsignedLong(text) : NONE_SUCH;
  }
}
