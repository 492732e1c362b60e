package quarry.meta.gateway.json;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.Credentials;
import quarry.meta.gateway.Credentials.Rights;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;

/** Finds the rights of a caller on the HTTP port. */
public final class BearerAuth {
  private static final String SCHEME = "Bearer ";

  /**
   * A web page can point its own domain at 127.0.0.1 and call an open port from the operator's
   * browser. Its requests then name that domain as their host, so only these names are trusted.
   */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127\\.[0-9.]+|\\[::1])(:[0-9]+)?", Pattern.CASE_INSENSITIVE);

  private BearerAuth() {}

  /** Returns the caller's rights, or refuses a caller that has none. */
  public static Rights rights(Exchange exchange, Credentials credentials) {
    Rights rights = find(exchange, credentials);
    if (rights == null) {
      throw new Refusal(401, "Unauthorized", "send a valid token as Authorization: Bearer TOKEN");
    }
    return rights;
  }

  private static @Nullable Rights find(Exchange exchange, Credentials credentials) {
    HttpHeaders headers = exchange.head().headers();
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    if (authorization != null) {
      return authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
          ? credentials.bearer(authorization.substring(SCHEME.length()).trim())
          : null;
    }
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    return exchange.isFromLoopback() && LOOPBACK_HOST.matcher(host).matches()
        ? credentials.loopbackRights()
        : null;
  }
}
