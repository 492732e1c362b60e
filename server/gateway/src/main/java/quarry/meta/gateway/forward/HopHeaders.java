package quarry.meta.gateway.forward;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.Locale;
import java.util.Set;
import quarry.meta.gateway.http.Response;

/** Copies a request for the store, and its reply for the proxy, but for the headers of one hop. */
public final class HopHeaders {
  /** Names the listener. Proxies and nodes refuse a request that has it, so none can loop. */
  public static final AsciiString FORWARDED = AsciiString.cached("x-quarry-forwarded");

  private static final Set<String> OF_ONE_HOP =
      Set.of(
          "connection",
          "keep-alive",
          "proxy-connection",
          "te",
          "trailer",
          "transfer-encoding",
          "upgrade",
          "x-quarry-forwarded",
          "x-quarry-bucket",
          "x-quarry-proxy",
          "x-quarry-require-complete",
          "x-quarry-route");

  /**
   * The proxy retries a listener's own 500 and 503. The store's are sent under these numbers, which
   * the proxy turns back, so that a struggling store gets each request once.
   */
  private static final int STORES_500 = 590;

  private static final int STORES_503 = 593;

  private HopHeaders() {}

  /** The request must have no body. */
  public static FullHttpRequest requestFor(HttpRequest head, String nodeId, String callerAddress) {
    FullHttpRequest copy =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, head.method(), head.uri(), Unpooled.EMPTY_BUFFER);
    for (var headers = head.headers().iteratorAsString(); headers.hasNext(); ) {
      var header = headers.next();
      if (isEndToEnd(header.getKey())) {
        copy.headers().add(header.getKey(), header.getValue());
      }
    }
    copy.headers().add(FORWARDED, nodeId).add("x-forwarded-for", callerAddress);
    return copy;
  }

  static Response responseFor(HttpMethod method, HttpResponse head, byte[] body) {
    HttpResponseStatus status =
        switch (head.status().code()) {
          case 500 -> HttpResponseStatus.valueOf(STORES_500);
          case 503 -> HttpResponseStatus.valueOf(STORES_503);
          default -> HttpResponseStatus.valueOf(head.status().code());
        };
    Response response = Response.withoutHeaders(status, body);
    for (var headers = head.headers().iteratorAsString(); headers.hasNext(); ) {
      var header = headers.next();
      if (isEndToEnd(header.getKey())) {
        response.add(header.getKey(), header.getValue());
      }
    }
    boolean hasBody =
        !method.equals(HttpMethod.HEAD)
            && !status.equals(HttpResponseStatus.NO_CONTENT)
            && !status.equals(HttpResponseStatus.NOT_MODIFIED);
    return hasBody
        ? response.set(HttpHeaderNames.CONTENT_LENGTH, String.valueOf(body.length))
        : response;
  }

  private static boolean isEndToEnd(String name) {
    return !name.startsWith(":") && !OF_ONE_HOP.contains(name.toLowerCase(Locale.ROOT));
  }
}
