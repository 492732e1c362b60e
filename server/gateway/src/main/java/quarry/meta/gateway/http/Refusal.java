package quarry.meta.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Ends a request with an error, which each front end writes in its own format. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String code;
  private final String detail;
  private final boolean isLocal;

  private final transient Map<String, String> headers;

  public Refusal(int status, String code, String detail) {
    this(status, code, detail, Map.of(), /* isLocal= */ false);
  }

  private Refusal(
      int status, String code, String detail, Map<String, String> headers, boolean isLocal) {
    super(detail, null, false, false);
    this.isLocal = isLocal;
    this.headers = headers;
    this.status = status;
    this.code = code;
    this.detail = detail;
  }

  /** A refusal that rests on this node's own keys, names or clock. The request may be sound. */
  public static Refusal local(int status, String code, String detail) {
    return new Refusal(status, code, detail, Map.of(), /* isLocal= */ true);
  }

  public boolean isLocal() {
    return isLocal;
  }

  public static Refusal invalidArgument(String detail) {
    return new Refusal(400, "InvalidArgument", detail);
  }

  static Refusal malformedHttp(@Nullable String detail) {
    return new Refusal(400, "InvalidRequest", "malformed HTTP: " + detail);
  }

  public static Refusal accessDenied(String detail) {
    return new Refusal(403, "AccessDenied", detail);
  }

  public static Refusal preconditionFailed() {
    return new Refusal(412, "PreconditionFailed", "the condition does not hold");
  }

  public static Refusal notImplemented(String feature) {
    return new Refusal(501, "NotImplemented", "quarry-meta does not support " + feature);
  }

  public HttpResponseStatus status() {
    return HttpResponseStatus.valueOf(status);
  }

  /** Returns it with more headers, which only the S3 front end sends. */
  public Refusal withHeaders(Map<String, String> more) {
    Map<String, String> all = new TreeMap<>(headers);
    all.putAll(more);
    return new Refusal(status, code, detail, all, isLocal);
  }

  public Map<String, String> headers() {
    return headers;
  }

  public String code() {
    return code;
  }

  @Override
  public String getMessage() {
    return detail;
  }
}
