package quarry.meta.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A response whose length is stated, so that the connection can be kept. Its headers are the bytes
 * that will be sent. An {@link AsciiString} is taken to be this program's own text, which is sent
 * as it is. Any other text is checked, so that a user's text can never end a header.
 */
public final class Response {
  private static final int USUAL_HEADERS = 12;
  private static final AsciiString ZERO = AsciiString.cached("0");

  /** The least that a head takes, with its buffer and its stream. */
  private static final int MIN_HEAD_BYTES = 4096;

  /** What either version of HTTP adds to a name or a value, at most. */
  private static final int FIELD_FRAMING_BYTES = 4;

  final HttpResponseStatus status;
  final ByteBuf body;

  /** In place of the body, which is then empty. */
  @Nullable PiecedBody pieces;

  /** Names and values, in turn. */
  AsciiString[] fields = new AsciiString[2 * USUAL_HEADERS];

  int fieldCount;

  private Response(HttpResponseStatus status, ByteBuf body) {
    this.status = status;
    this.body = body;
  }

  public static Response empty(HttpResponseStatus status) {
    Response response = new Response(status, Unpooled.EMPTY_BUFFER);
    boolean mayStateLength =
        !status.equals(HttpResponseStatus.NO_CONTENT)
            && !status.equals(HttpResponseStatus.CONTINUE);
    return mayStateLength ? response.add(HttpHeaderNames.CONTENT_LENGTH, ZERO) : response;
  }

  public static Response of(HttpResponseStatus status, CharSequence type, byte[] body) {
    return of(status, type, Unpooled.wrappedBuffer(body));
  }

  /** The response takes over the buffer. */
  public static Response of(HttpResponseStatus status, CharSequence type, ByteBuf body) {
    return new Response(status, body).describe(type, body.readableBytes());
  }

  public static Response inPieces(CharSequence type, PiecedBody body) {
    Response response = head(HttpResponseStatus.OK, type, body.length);
    response.pieces = body;
    return response;
  }

  /** The answer to a HEAD, which describes a body without having it. */
  public static Response head(HttpResponseStatus status, CharSequence type, long length) {
    return new Response(status, Unpooled.EMPTY_BUFFER).describe(type, length);
  }

  /** The caller adds every header, the length included. */
  public static Response withoutHeaders(HttpResponseStatus status, byte[] body) {
    return new Response(status, Unpooled.wrappedBuffer(body));
  }

  public HttpResponseStatus status() {
    return status;
  }

  public boolean has(CharSequence name) {
    for (int i = 0; i < fieldCount; i += 2) {
      if (fields[i].contentEqualsIgnoreCase(name)) {
        return true;
      }
    }
    return false;
  }

  /** Frees a response that will not be sent. */
  public void release() {
    body.release();
  }

  private Response describe(CharSequence type, long length) {
    return add(HttpHeaderNames.CONTENT_TYPE, type).add(HttpHeaderNames.CONTENT_LENGTH, length);
  }

  public Response add(CharSequence name, long number) {
    return add(name, new AsciiString(Long.toString(number)));
  }

  public Response add(CharSequence name, CharSequence value) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldCount);
    }
    fields[fieldCount] = name instanceof AsciiString own ? own : checkedName(name);
    fields[fieldCount + 1] = toValue(value);
    fieldCount += 2;
    return this;
  }

  /** Replaces a header, or adds it. */
  public Response set(CharSequence name, CharSequence value) {
    for (int i = 0; i < fieldCount; i += 2) {
      if (fields[i].contentEqualsIgnoreCase(name)) {
        fields[i + 1] = toValue(value);
        return this;
      }
    }
    return add(name, value);
  }

  /** The memory that it takes until it has been sent. */
  long cost() {
    long headBytes = 0;
    for (int i = 0; i < fieldCount; i++) {
      headBytes += FIELD_FRAMING_BYTES + fields[i].length();
    }
    return Math.max(headBytes, MIN_HEAD_BYTES)
        + (pieces == null ? body.readableBytes() : pieces.heldBytes);
  }

  private static AsciiString checkedName(CharSequence name) {
    if (HttpHeaderValidationUtil.validateToken(name) >= 0) {
      throw new IllegalArgumentException("a header's name has a forbidden character");
    }
    return new AsciiString(name);
  }

  private static AsciiString toValue(CharSequence value) {
    if (value instanceof AsciiString own) {
      return own;
    } else if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("a header's value has a forbidden character");
    }
    return new AsciiString(value);
  }
}
