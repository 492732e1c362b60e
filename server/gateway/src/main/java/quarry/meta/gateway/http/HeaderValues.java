package quarry.meta.gateway.http;

import static quarry.meta.protocol.rows.Words.ONES;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeadersFactory;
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
    ByteBuilder copy = COPIES.get().clear().add(value);
    byte[] bytes = copy.reserve(Long.BYTES);
    Words.set(bytes, copy.length(), 'a' * ONES);
    long outside = 0;
    for (int at = 0; at < copy.length(); at += Long.BYTES) {
      long word = Words.get(bytes, at);
      outside |= (word - ' ' * ONES) | word | (word + ONES);
    }
    return (outside & Words.TOPS) == 0 && bytes[0] != ' ';
  }
}
