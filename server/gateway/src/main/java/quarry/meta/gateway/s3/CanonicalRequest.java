package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.meta.gateway.http.Refusal;

/** The form of a request that Signature V4 signs, for one connection. Event loop only. */
final class CanonicalRequest {
  private static final Pattern SPACES = Pattern.compile("[ \t]+");

  /** A caller signs the same headers in request after request, so their names are kept. */
  private String signedHeaders = "";

  private List<CharSequence> signed = List.of();

  /** Returns the bytes to hash. Refuses a request that has unsigned headers which matter. */
  byte[] of(HttpRequest request, Target target, Signature signature) {
    if (!signature.signedHeaders().equals(signedHeaders)) {
      signedHeaders = signature.signedHeaders();
      signed =
          Stream.of(signedHeaders.split(";", -1)).<CharSequence>map(AsciiString::cached).toList();
    }
    requireSigned(request.headers(), signed);
    StringBuilder out = new StringBuilder(512);
    out.append(request.method().name()).append('\n');
    out.append(PercentCoding.encodePath(target.path())).append('\n');
    appendQuery(out, target.query());
    out.append('\n');
    for (CharSequence name : signed) {
      appendHeader(out, name, request.headers());
    }
    out.append('\n').append(signature.signedHeaders());
    out.append('\n').append(signature.payloadHash());
    // Netty reads each byte of a header as one character, so this restores what was sent.
    return out.toString().getBytes(ISO_8859_1);
  }

  private static void requireSigned(HttpHeaders headers, List<CharSequence> signed) {
    if (!AsciiString.containsContentEqualsIgnoreCase(signed, HttpHeaderNames.HOST)) {
      throw Refusal.accessDenied("the host header must be signed");
    }
    for (Iterator<Map.Entry<CharSequence, CharSequence>> all = headers.iteratorCharSequence();
        all.hasNext(); ) {
      CharSequence name = all.next().getKey();
      if (RequestField.startsWith(name, RequestField.S3_HEADER_PREFIX)
          && !AsciiString.containsContentEqualsIgnoreCase(signed, name)
          && !AsciiString.contentEqualsIgnoreCase(name, Signature.PAYLOAD_HEADER)) {
        throw Refusal.accessDenied("the header " + name + " must be signed");
      }
    }
  }

  private static void appendQuery(StringBuilder out, Map<String, String> query) {
    if (query.isEmpty()) {
      return;
    }
    Map<String, String> sorted = new TreeMap<>();
    query.forEach(
        (name, value) ->
            sorted.put(PercentCoding.encodeParameter(name), PercentCoding.encodeParameter(value)));
    sorted.remove(Signature.VALUE_PARAMETER);
    String separator = "";
    for (Map.Entry<String, String> parameter : sorted.entrySet()) {
      out.append(separator).append(parameter.getKey()).append('=').append(parameter.getValue());
      separator = "&";
    }
  }

  private static void appendHeader(StringBuilder out, CharSequence name, HttpHeaders headers) {
    out.append(name.toString()).append(':');
    String separator = "";
    for (String value : headers.getAll(name)) {
      boolean spaced = value.contains("  ") || value.indexOf('\t') >= 0;
      out.append(separator).append(spaced ? SPACES.matcher(value).replaceAll(" ") : value);
      separator = ",";
    }
    out.append('\n');
  }
}
