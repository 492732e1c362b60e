package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;

/** Which of the proxy's requests a node may answer, and which it may forward to the store. */
final class ProxyPolicy {
  private static final Set<Operation> ANSWERED =
      EnumSet.of(Operation.HEAD_OBJECT, Operation.LIST_OBJECTS, Operation.LIST_OBJECTS_V2);

  /** Any other field asks for what only the store knows, such as a part, a checksum or a payer. */
  private static final Set<RequestField> UNDERSTOOD =
      EnumSet.of(
          RequestField.LIST_TYPE,
          RequestField.PREFIX,
          RequestField.DELIMITER,
          RequestField.ENCODING_TYPE,
          RequestField.MAX_KEYS,
          RequestField.MARKER,
          RequestField.START_AFTER,
          RequestField.FETCH_OWNER,
          RequestField.CONTINUATION_TOKEN,
          RequestField.OPTIONAL_ATTRIBUTES,
          RequestField.IF_MATCH,
          RequestField.IF_NONE_MATCH,
          RequestField.IF_MODIFIED_SINCE,
          RequestField.IF_UNMODIFIED_SINCE,
          RequestField.IF_RANGE,
          RequestField.RANGE,
          RequestField.CONTENT_TYPE,
          RequestField.CONTENT_SHA256,
          RequestField.CONTENT_MD5,
          RequestField.CONTENT_ENCODING,
          RequestField.CACHE_CONTROL,
          RequestField.INVOCATION_ID,
          RequestField.SDK_REQUEST,
          RequestField.DATE,
          RequestField.API_VERSION,
          RequestField.USER_AGENT,
          RequestField.ACCEPTED_TRAILERS,
          RequestField.OPERATION_HINT);

  private static final String TOKEN = RequestField.CONTINUATION_TOKEN.toString();

  private ProxyPolicy() {}

  static boolean mayAnswer(HttpRequest head, S3Request request) {
    // Only the store has a bucket's CORS rules.
    return ANSWERED.contains(request.operation())
        && request.hasOnly(UNDERSTOOD)
        && !head.headers().contains(HttpHeaderNames.ORIGIN);
  }

  /**
   * The proxy sends a node only tokens that a node may have given, and the store would misread one.
   *
   * @param target null if the URL or the host could not be read
   */
  static boolean isLaterPage(HttpRequest head, @Nullable Target target) {
    return target == null ? head.uri().contains(TOKEN) : !target.parameterOrEmpty(TOKEN).isEmpty();
  }

  /**
   * Reads the URL without its host, which is enough for {@link #mayForward}: the proxy has told
   * listings from reads of objects. Returns null if the URL is malformed.
   */
  static @Nullable Target guessTarget(HttpRequest head) {
    try {
      return Target.parse(head.uri(), head.uri().startsWith("/?") ? "in-host" : "");
    } catch (Refusal _) {
      return null;
    }
  }

  /** Only a HEAD, or a first page of ListObjectsV2, whose URL can be sent on byte for byte. */
  static boolean mayForward(HttpRequest head, @Nullable Target target) {
    if (target == null
        || target.bucket().isEmpty()
        || isLaterPage(head, target)
        || !head.uri().chars().allMatch(c -> c > ' ' && c < 0x7f)) {
      return false;
    }
    return head.method().equals(HttpMethod.HEAD)
        || (head.method().equals(HttpMethod.GET)
            && Operation.of(head.method(), target) == Operation.LIST_OBJECTS_V2);
  }
}
