package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Responses;

/**
 * Writes one S3 document. A StAX writer does not fit, because it drops, refuses or fails to escape
 * control characters, and keys may hold them. Like S3, this writes them as character references: a
 * strict parser then fails, and none reads a different key.
 */
final class Xml {
  /** One account owns every bucket and object. */
  static final String OWNER_ID = "quarry-meta";

  static final String OWNER =
      "<Owner><ID>" + OWNER_ID + "</ID><DisplayName>" + OWNER_ID + "</DisplayName></Owner>";

  private static final String NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";

  /** A listed object with a key of ordinary length takes about this many characters. */
  private static final int ENTRY_CHARS = 320;

  private static final Pattern CONTROLS = Pattern.compile("[\\x00-\\x1f\\ufffe\\uffff]");

  private final StringBuilder out;
  private final String root;

  private Xml(String root, String attributes, int entries) {
    this.root = root;
    out = new StringBuilder((entries + 2) * ENTRY_CHARS);
    out.append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<");
    out.append(root).append(attributes).append('>');
  }

  /** Starts a result that will hold about this many entries. */
  static Xml result(String root, int entries) {
    return new Xml(root, NAMESPACE, entries);
  }

  /** Starts an error, which has no namespace: boto3 would not find its code. */
  static Xml error() {
    return new Xml("Error", "", 0);
  }

  /** Appends markup that this program wrote. Never a user's text. */
  Xml markup(String trusted) {
    out.append(trusted);
    return this;
  }

  Xml number(long value) {
    out.append(value);
    return this;
  }

  /** Appends an element, unless its text is null. */
  Xml element(String name, @Nullable String text) {
    return text == null ? this : markup('<' + name + '>').text(text).markup("</" + name + '>');
  }

  Xml text(String text) {
    int start = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c == '<' || c == '>' || c == '&' || c >= 0xfffe) {
        out.append(text, start, i).append(reference(c));
        start = i + 1;
      }
    }
    // Appending a whole string is a bulk copy; appending a range is not.
    out.append(text.substring(start));
    return this;
  }

  /** Replaces the characters that a strict parser refuses. For prose, never for a key. */
  static String withoutControls(String prose) {
    return CONTROLS.matcher(prose).replaceAll("?");
  }

  private static String reference(char c) {
    return switch (c) {
      case '<' -> "&lt;";
      case '>' -> "&gt;";
      case '&' -> "&amp;";
      default -> "&#x" + Integer.toHexString(c) + ';';
    };
  }

  /** Appends a time as {@code 2027-01-05T11:46:41.000Z}. */
  Xml time(long epochMillis) {
    Dates.appendIso(out, epochMillis);
    return this;
  }

  FullHttpResponse finish(HttpResponseStatus status) {
    out.append("</").append(root).append('>');
    return Responses.of(status, HttpHeaderValues.APPLICATION_XML, out.toString().getBytes(UTF_8));
  }
}
