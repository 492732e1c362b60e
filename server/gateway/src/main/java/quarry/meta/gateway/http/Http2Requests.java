package quarry.meta.gateway.http;

import static quarry.meta.gateway.http.RequestDecoder.MAX_HEADER_BYTES;
import static quarry.meta.gateway.http.RequestDecoder.MAX_REQUEST_LINE_BYTES;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives the head of an HTTP/2 request the form that front ends read. */
final class Http2Requests {
  /** The same headers, not a copy. Unlike HTTP/1.1's, they are found only by lower-case names. */
  private static final class View extends DefaultHttpHeaders {
    View(DefaultHttp2Headers headers) {
      super(headers);
    }
  }

  private Http2Requests() {}

  /** Returns the refusal of a head that HTTP/1.1 would find too long, or null. */
  static @Nullable Refusal objectionToLength(HttpRequest head) {
    if (head.method().name().length() + head.uri().length() > MAX_REQUEST_LINE_BYTES) {
      return Refusal.malformedHttp("the URL is longer than " + MAX_REQUEST_LINE_BYTES + " bytes");
    }
    int bytes = 0;
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
        bytes += header.getKey().length() + ":".length() + header.getValue().length();
      }
    }
    return bytes > MAX_HEADER_BYTES
        ? Refusal.malformedHttp("the headers are longer than " + MAX_HEADER_BYTES + " bytes")
        : null;
  }

  static HttpRequest toRequest(int stream, Http2Headers headers) throws Http2Exception {
    CharSequence authority = headers.authority();
    CharSequence host = headers.get(HttpHeaderNames.HOST);
    if (authority != null && host == null) {
      headers.add(HttpHeaderNames.HOST, authority);
    } else if (authority != null && !AsciiString.contentEqualsIgnoreCase(authority, host)) {
      throw Http2Exception.streamError(stream, Http2Error.PROTOCOL_ERROR, "two hosts are named");
    }
    try {
      headers.forEach(header -> HeaderValues.check(header.getValue()));
      return new DefaultHttpRequest(
          HttpVersion.HTTP_1_1,
          HttpMethod.valueOf(headers.method().toString()),
          Objects.toString(headers.path(), ""),
          new View((DefaultHttp2Headers) headers));
    } catch (IllegalArgumentException e) {
      throw Http2Exception.streamError(stream, Http2Error.PROTOCOL_ERROR, e, "malformed request");
    }
  }
}
