package quarry.meta.gateway.http;

import static quarry.meta.protocol.rows.Words.ONES;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.FastThreadLocal;
import quarry.meta.protocol.rows.Words;

/**
 * Netty checks a header's value a character at a time, and SDKs send about a thousand. Values of
 * printable ASCII are let through here, eight bytes at a time, and Netty judges the others.
 */
final class HeaderValues {
  private static final DefaultHttpHeadersFactory NETTY = DefaultHttpHeadersFactory.headersFactory();
  private static final FastThreadLocal<ByteBuilder> COPIES = ByteBuilder.forEachThread();

  static final HttpHeadersFactory CHECKING = NETTY.withValueValidator(HeaderValues::check);

  private HeaderValues() {}

  /** Throws an {@link IllegalArgumentException} for a value that HTTP forbids. */
  static void check(CharSequence value) {
    if (!isPrintableAscii(value)) {
      NETTY.getValueValidator().validate(value);
    }
  }

  private static boolean isPrintableAscii(CharSequence value) {
    if (value.length() < Long.BYTES) {
      return false;
    } else if (value instanceof AsciiString ascii) {
      return isPrintableAscii(ascii.array(), ascii.arrayOffset(), ascii.length());
    }
    return isPrintableAscii(COPIES.get().clear().add(value).array(), 0, value.length());
  }

  private static boolean isPrintableAscii(byte[] bytes, int from, int length) {
    // The last word overlaps the word before it.
    int last = from + length - Long.BYTES;
    long outside = markOutside(Words.get(bytes, last));
    for (int at = from; at < last; at += Long.BYTES) {
      outside |= markOutside(Words.get(bytes, at));
    }
    return (outside & Words.TOPS) == 0 && bytes[from] != ' ';
  }

  private static long markOutside(long word) {
    return (word - ' ' * ONES) | word | (word + ONES);
  }
}
