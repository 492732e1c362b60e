package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.Replies;

/** Writes an S3 document. A thread writes one at a time, since its documents share an array. */
final class Xml {
  /** One account owns every bucket and object. */
  static final String OWNER_ID = "quarry-meta";

  static final String OWNER =
      "<Owner><ID>" + OWNER_ID + "</ID><DisplayName>" + OWNER_ID + "</DisplayName></Owner>";

  static final String INITIATOR = OWNER.replace("Owner>", "Initiator>");

  private static final String NAMESPACE = " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";

  private static final FastThreadLocal<ByteBuilder> DRAFTS = ByteBuilder.forEachThread();

  private static final Pattern CONTROLS = Pattern.compile("[\\x00-\\x1f\\ufffe\\uffff]");

  private static final int PIECE_BYTES = 128 << 10;

  private final String root;
  private final ByteBuilder out = DRAFTS.get().clear();

  /** What comes before {@link #out} in a long document. */
  private final List<byte[]> pieces = new ArrayList<>(0);

  private long piecesBytes;

  private Xml(String root, String attributes) {
    this.root = root;
    markup("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<" + root + attributes + '>');
  }

  static Xml result(String root) {
    return new Xml(root, NAMESPACE);
  }

  /** Starts an error, which has no namespace: boto3 would not find its code. */
  static Xml error() {
    return new Xml("Error", "");
  }

  /** Appends ASCII markup that this program wrote. Never a user's text. */
  Xml markup(String trusted) {
    out.add(trusted);
    return this;
  }

  Xml number(long value) {
    out.addDecimal(value);
    return this;
  }

  /** Appends an element, unless its text is null. */
  Xml element(String name, @Nullable String text) {
    if (text == null) {
      return this;
    }
    byte[] utf8 = text.getBytes(UTF_8);
    out.add('<').add(name).add('>');
    XmlText.append(utf8, 0, utf8.length, out);
    out.add('<').add('/').add(name).add('>');
    return this;
  }

  /** Replaces the characters that a strict parser refuses. For prose, never for a key. */
  static String withoutControls(String prose) {
    return CONTROLS.matcher(prose).replaceAll("?");
  }

  /** Appends a time as {@code 2027-01-05T11:46:41.000Z}. */
  Xml time(long epochMillis) {
    int at = out.length();
    new Dates.IsoWriter().fill(out.add(Dates.IsoWriter.FORM).array(), at, epochMillis);
    return this;
  }

  /**
   * Ends one of many entries, so that a long document is held only once.
   *
   * @throws Refusal once the document is longer than {@code maxBytes}
   */
  void endEntry(int maxBytes) {
    if (piecesBytes + out.length() > maxBytes) {
      throw ReplyErrors.toRefusal(Replies.tooLarge());
    } else if (out.length() >= PIECE_BYTES) {
      closePiece();
    }
  }

  private void closePiece() {
    pieces.add(Arrays.copyOf(out.array(), out.length()));
    piecesBytes += out.length();
    out.clear();
  }

  /** Returns a response that needs no release, and so may be dropped. */
  Response finish(HttpResponseStatus status) {
    markup("</" + root + '>');
    closePiece();
    ByteBuf body = Unpooled.wrappedBuffer(pieces.toArray(byte[][]::new));
    return Response.of(status, HttpHeaderValues.APPLICATION_XML, body);
  }

  /** Ends with a page's entries. The response takes no heap, and must be sent to be released. */
  Response finish(ListedEntries entries) {
    ByteBuilder[] parts = {out, entries.objects, entries.prefixes.add("</").add(root).add('>')};
    int length = out.length() + entries.objects.length() + entries.prefixes.length();
    ByteBuf body = ByteBufAllocator.DEFAULT.ioBuffer(length);
    for (ByteBuilder part : parts) {
      body.writeBytes(part.array(), 0, part.length());
      part.clear(); // Frees an array that this page has made large.
    }
    return Response.of(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_XML, body);
  }
}
