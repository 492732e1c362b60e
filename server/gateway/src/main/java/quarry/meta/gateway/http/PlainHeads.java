package quarry.meta.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static quarry.meta.protocol.rows.Words.ONES;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.rows.Words;

/**
 * Reads the requests that SDKs send for a stat or a listing, in one pass and with one copy: a HEAD
 * or GET that has arrived whole and alone, in printable ASCII, and that announces no body. It
 * judges nothing. Whatever is not exactly of that form is left to Netty, which would read the rest
 * in the same way. See journal/s3-path.md.
 */
final class PlainHeads {
  /** Well within the limits of Netty's decoder. */
  private static final int MAX_BYTES = 8192;

  private static final AsciiString VERSION = AsciiString.cached(" HTTP/1.1");
  private static final HttpMethod[] METHODS = {HttpMethod.HEAD, HttpMethod.GET};
  private static final HttpHeadersFactory UNCHECKED =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private PlainHeads() {}

  /** Consumes all of the input and returns its request, or consumes nothing. */
  static @Nullable HttpRequest read(ByteBuf in) {
    int length = in.readableBytes();
    HttpMethod method = length > MAX_BYTES ? null : methodOf(in);
    if (method == null || in.getInt(in.writerIndex() - Integer.BYTES) != 0x0D0A0D0A) {
      return null;
    }
    byte[] bytes = new byte[length + Words.SLACK];
    in.getBytes(in.readerIndex(), bytes, 0, length);
    int urlStart = method.asciiName().length() + 1;
    int end = endOfLine(bytes, urlStart);
    int urlEnd = Words.indexOf(bytes, urlStart, end, (byte) ' ');
    if (urlEnd <= urlStart || !VERSION.equals(text(bytes, urlEnd, end))) {
      return null;
    }
    HttpHeaders headers = headers(bytes, end + 2, length - 2);
    if (headers == null
        || headers.contains(CONTENT_LENGTH)
        || headers.contains(TRANSFER_ENCODING)) {
      return null;
    }
    in.skipBytes(length);
    String url = new String(bytes, urlStart, urlEnd - urlStart, ISO_8859_1);
    return new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, url, headers, false);
  }

  private static @Nullable HttpMethod methodOf(ByteBuf in) {
    for (HttpMethod method : METHODS) {
      AsciiString name = method.asciiName();
      int same = 0;
      while (same < Math.min(name.length(), in.readableBytes())
          && in.getByte(in.readerIndex() + same) == name.byteAt(same)) {
        same++;
      }
      if (same == name.length()
          && in.readableBytes() > same
          && in.getByte(in.readerIndex() + same) == ' ') {
        return method;
      }
    }
    return null;
  }

  /** Each line must be a token, a colon, one space, and a value with no space at either end. */
  private static @Nullable HttpHeaders headers(byte[] bytes, int from, int to) {
    HttpHeaders headers = UNCHECKED.newHeaders();
    for (int start = from; start < to; ) {
      int end = endOfLine(bytes, start);
      int colon = Words.indexOf(bytes, start, end, (byte) ':');
      if (colon <= start
          || bytes[colon + 1] != ' '
          || bytes[colon + 2] == ' '
          || bytes[end - 1] == ' ') {
        return null;
      }
      AsciiString name = text(bytes, start, colon);
      if (HttpHeaderValidationUtil.validateToken(name) >= 0) {
        return null;
      }
      headers.add(name, text(bytes, colon + 2, end));
      start = end + 2;
    }
    return headers;
  }

  /** Returns the position of the CRLF, or -1 if anything but printable ASCII comes before it. */
  private static int endOfLine(byte[] bytes, int from) {
    for (int at = from; ; at += Long.BYTES) {
      long word = Words.get(bytes, at);
      // A borrow or a carry can spoil only the bytes after the first that is marked.
      long outside = ((word - ' ' * ONES) | word | (word + ONES)) & Words.TOPS;
      if (outside != 0) {
        int end = at + Long.numberOfTrailingZeros(outside) / Byte.SIZE;
        return bytes[end] == '\r' && bytes[end + 1] == '\n' ? end : -1;
      }
    }
  }

  private static AsciiString text(byte[] bytes, int from, int to) {
    return new AsciiString(bytes, from, to - from, /* copy= */ false);
  }
}
