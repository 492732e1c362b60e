package quarry.meta.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import quarry.meta.gateway.http.PiecedBody;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.budget.Costs;

/**
 * Writes one JSON object a piece at a time, for a reply that its caller cannot ask to have shorter.
 * Escapes can make it many times as long as the reply from which it is made.
 */
final class JsonPieces {
  /** A piece ends with the step that takes it past this. */
  private static final int PIECE_BYTES = 256 << 10;

  private final Iterator<Json.Content> steps;
  private final JsonGenerator out;
  private ByteBuf piece = Unpooled.EMPTY_BUFFER;

  private JsonPieces(List<Json.Content> steps) throws IOException {
    this.steps = steps.iterator();
    this.out =
        Json.generator(
            new OutputStream() {
              @Override
              public void write(int value) {
                piece.writeByte(value);
              }

              @Override
              public void write(byte[] text, int offset, int length) {
                piece.writeBytes(text, offset, length);
              }
            });
    out.writeStartObject();
  }

  /**
   * Returns a response that is whole if it is short. A longer one is written once to learn its
   * length, and again as it is sent.
   *
   * @param steps write the object's fields. There is at least one, and each writes little
   * @param sourceBytes the length of the reply that the steps keep
   */
  static Response response(List<Json.Content> steps, long sourceBytes, int maxWholeBytes)
      throws IOException {
    JsonPieces trial = new JsonPieces(steps);
    ByteBuf first = trial.next(maxWholeBytes);
    if (!trial.steps.hasNext()) {
      return Response.of(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, first);
    }
    long length = lengthOfReleased(first);
    while (trial.steps.hasNext()) {
      length += lengthOfReleased(trial.next(PIECE_BYTES));
    }
    long held = sourceBytes + (long) steps.size() * Costs.PART_BYTES + 2 * PIECE_BYTES;
    JsonPieces sent = new JsonPieces(steps);
    return Response.inPieces(
        HttpHeaderValues.APPLICATION_JSON,
        new PiecedBody(length, held, () -> sent.next(PIECE_BYTES)));
  }

  private static int lengthOfReleased(ByteBuf piece) {
    int length = piece.readableBytes();
    piece.release();
    return length;
  }

  private ByteBuf next(int enoughBytes) {
    piece = ByteBufAllocator.DEFAULT.ioBuffer();
    try {
      while (steps.hasNext() && piece.readableBytes() < enoughBytes) {
        steps.next().write(out);
      }
      if (!steps.hasNext()) {
        out.writeEndObject();
        out.writeRaw('\n');
        out.close();
      }
      return piece.retain();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      piece.release();
    }
  }
}
