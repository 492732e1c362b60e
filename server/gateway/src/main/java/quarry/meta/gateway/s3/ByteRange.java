package quarry.meta.gateway.s3;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;

/** The part of an object that a {@code Range} header selects: {@code first} to {@code last}. */
record ByteRange(long first, long last) {
  private static final Pattern SINGLE = Pattern.compile("bytes=(?!-$)([0-9]*)-([0-9]*)");

  /** More digits than this may overflow, and are past the end of any object. */
  private static final int MAX_DIGITS = 18;

  /** Returns null for the whole object: HTTP says to ignore a header that is not understood. */
  static @Nullable ByteRange parse(@Nullable String header, long size) {
    if (header == null) {
      return null;
    }
    Matcher range = SINGLE.matcher(header);
    if (!range.matches()) {
      return null;
    }
    boolean suffix = range.group(1).isEmpty();
    long end = number(range.group(2));
    long first = suffix ? Math.max(0, size - end) : number(range.group(1));
    if (!suffix && end < first) {
      return null;
    }
    if (first >= size) {
      throw new Refusal(416, "InvalidRange", "the object has only " + size + " bytes");
    }
    return new ByteRange(first, suffix ? size - 1 : Math.min(end, size - 1));
  }

  private static long number(String digits) {
    return digits.isEmpty() || digits.length() > MAX_DIGITS
        ? Long.MAX_VALUE
        : Long.parseLong(digits);
  }

  long length() {
    return last - first + 1;
  }
}
