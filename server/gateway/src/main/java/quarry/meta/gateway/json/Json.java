package quarry.meta.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.gateway.http.Utf8;
import quarry.meta.protocol.Replies;

/** Reads and writes whole JSON bodies. Thread-safe. */
public final class Json {
  /** The deepest request, user metadata in a batch, has four levels. */
  private static final int MAX_DEPTH = 8;

  /** A thousand for each operation of a full batch. Bounds the tree that a body can become. */
  private static final int MAX_TOKENS = 1_000_000;

  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  // Jackson's table of names outlives each request, and callers choose the names.
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_DEPTH)
                          .maxTokenCount(MAX_TOKENS)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Writes the fields of an object that is already open. */
  public interface Content {
    void write(JsonGenerator out) throws IOException;
  }

  private Json() {}

  static JsonNode parse(byte[] body) {
    try {
      return MAPPER.readTree(Utf8.decode(body, body.length, "the body"));
    } catch (JsonEOFException e) {
      throw Refusal.invalidArgument("the body is not valid JSON: it ends too early");
    } catch (JsonProcessingException e) {
      throw Refusal.invalidArgument("the body is not valid JSON: " + e.getOriginalMessage());
    }
  }

  /** How many names and values a body can become, at most. */
  public static long countParts(byte[] body) {
    long parts = 0;
    boolean quoted = false;
    for (int i = 0; i < body.length; i++) {
      switch (body[i]) {
        case '\\' -> i++;
        case '"' -> quoted = !quoted;
        case '{', '[', ',', ':' -> parts += quoted ? 0 : 1;
        default -> {}
      }
    }
    return parts;
  }

  /**
   * Returns a response that is one JSON object on one line. It is written straight into the buffer
   * that the socket will read, so that a page of megabytes takes no heap.
   */
  public static Response response(HttpResponseStatus status, Content content) {
    return response(status, Integer.MAX_VALUE, content);
  }

  /** The same, but throws a refusal once it is longer than {@code maxBytes}. */
  static Response response(HttpResponseStatus status, int maxBytes, Content content) {
    ByteBuf bytes = ByteBufAllocator.DEFAULT.ioBuffer();
    OutputStream stream =
        new ByteBufOutputStream(bytes) {
          @Override
          public void write(byte[] text, int offset, int length) throws IOException {
            if (length > maxBytes - bytes.readableBytes()) {
              throw ReplyErrors.toRefusal(Replies.tooLarge());
            }
            super.write(text, offset, length);
          }
        };
    try {
      try (JsonGenerator out = generator(stream)) {
        out.writeStartObject();
        content.write(out);
        out.writeEndObject();
        out.writeRaw('\n');
      }
      return Response.of(status, HttpHeaderValues.APPLICATION_JSON, bytes.retain());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      bytes.release();
    }
  }

  static JsonGenerator generator(OutputStream stream) throws IOException {
    return MAPPER.getFactory().createGenerator(stream);
  }

  /**
   * Writes a message's fields under their camel-case names, leaving out empty text and absent
   * messages. Protobuf's own printer does not fit, because it quotes 64-bit numbers.
   */
  public static void writeFields(JsonGenerator out, Message message) throws IOException {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      Object value = message.getField(field);
      if (field.hasPresence() ? message.hasField(field) : !value.equals("")) {
        out.writeFieldName(field.getJsonName());
        writeValue(out, value);
      }
    }
  }

  private static void writeValue(JsonGenerator out, Object value) throws IOException {
    switch (value) {
      case Message message -> {
        out.writeStartObject();
        writeFields(out, message);
        out.writeEndObject();
      }
      case List<?> list -> {
        out.writeStartArray();
        for (Object element : list) {
          writeValue(out, element);
        }
        out.writeEndArray();
      }
      case Boolean flag -> out.writeBoolean(flag);
      case Number number -> out.writeNumber(number.toString());
      default -> out.writeString(value.toString());
    }
  }
}
