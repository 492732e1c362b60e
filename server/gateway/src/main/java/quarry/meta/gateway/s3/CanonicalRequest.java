package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.gateway.http.Refusal;

/** The form of a request that Signature V4 signs. Event loop only. */
final class CanonicalRequest {
  private static final Pattern SPACES = Pattern.compile("[ \t]+");

  /** Longer lists, of a put's user metadata, seldom come twice. */
  private static final int MAX_KEPT_NAMES = 16;

  private final ByteBuilder out = new ByteBuilder();

  /** A caller signs the same headers in request after request, so their names are kept. */
  private final TextCache<Set<AsciiString>> names = new TextCache<>();

  /**
   * Returns the bytes to hash, which last until the next call. Refuses a request that has unsigned
   * headers which matter.
   *
   * @param afterHost what the signer is taken to have had at the end of the host
   */
  ByteBuilder of(HttpRequest request, Target target, Signature signature, String afterHost) {
    Set<AsciiString> signed = namesIn(signature.signedHeaders());
    requireSigned(request.headers(), signed);
    out.clear().add(request.method().asciiName()).add('\n');
    PercentCoding.encodePath(target.path(), 0, target.path().length, out);
    out.add('\n');
    appendQuery(target.query());
    out.add('\n');
    for (AsciiString name : signed) {
      out.add(name).add(':').add(valueOf(name, request.headers()));
      out.add(name.equals(HttpHeaderNames.HOST) ? afterHost : "").add('\n');
    }
    return out.add('\n').add(signature.signedHeaders()).add('\n').add(signature.payloadHash());
  }

  /** A name may come only once, so that the form is no longer than a few times the head. */
  private Set<AsciiString> namesIn(String signedHeaders) {
    Set<AsciiString> signed = names.get(signedHeaders);
    if (signed == null) {
      signed = new LinkedHashSet<>();
      for (String name : signedHeaders.toLowerCase(Locale.ROOT).split(";", -1)) {
        if (!signed.add(new AsciiString(name))) {
          throw Signature.malformed("SignedHeaders names a header twice");
        }
      }
      if (!signed.contains(HttpHeaderNames.HOST)) {
        throw Refusal.accessDenied("the host header must be signed");
      } else if (signed.size() <= MAX_KEPT_NAMES) {
        names.put(signedHeaders, signed);
      }
    }
    return signed;
  }

  private static void requireSigned(HttpHeaders headers, Set<AsciiString> signed) {
    for (var all = headers.iteratorCharSequence(); all.hasNext(); ) {
      CharSequence name = all.next().getKey();
      if (RequestField.isS3Header(name)
          && !signed.contains(AsciiString.of(name).toLowerCase())
          && !AsciiString.contentEqualsIgnoreCase(name, Signature.PAYLOAD_HEADER)) {
        throw Refusal.accessDenied("the header " + name + " must be signed");
      }
    }
  }

  private void appendQuery(Map<String, String> query) {
    if (query.isEmpty()) {
      return;
    }
    Map<String, String> sorted = new TreeMap<>();
    query.forEach((name, value) -> sorted.put(PercentCoding.encodeParameter(name), value));
    sorted.remove(Signature.VALUE_PARAMETER);
    String separator = "";
    for (Map.Entry<String, String> parameter : sorted.entrySet()) {
      out.add(separator).add(parameter.getKey()).add('=');
      PercentCoding.encodeParameter(parameter.getValue(), out);
      separator = "&";
    }
  }

  private static String valueOf(AsciiString name, HttpHeaders headers) {
    Iterator<? extends CharSequence> values = headers.valueCharSequenceIterator(name);
    String value = values.hasNext() ? values.next().toString() : "";
    if (values.hasNext()) {
      // Only this method keeps to the order in which they were sent.
      value = String.join(",", headers.getAll(name));
    }
    boolean spaced = value.contains("  ") || value.indexOf('\t') >= 0;
    return spaced ? SPACES.matcher(value).replaceAll(" ") : value;
  }
}
