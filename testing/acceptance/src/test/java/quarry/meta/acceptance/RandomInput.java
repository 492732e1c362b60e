package quarry.meta.acceptance;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Request;

/** Seeded text, JSON and native frames, near enough to valid to get past a node's first checks. */
final class RandomInput {
  static final String BUCKET = "own";

  private final SplittableRandom random;

  RandomInput(long seed) {
    random = new SplittableRandom(seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean oneIn(int times) {
    return below(times) == 0;
  }

  /** As likely to be small as large. */
  int upToBits(int bits) {
    return below(2 << below(bits));
  }

  /** Picks one of the choices, which are separated by bars. */
  String oneOf(String choices) {
    return oneOf(List.of(choices.split("\\|", -1)));
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  String text() {
    return oneIn(10)
        ? Long.toHexString(random.nextLong()).repeat(1 + upToBits(11))
        : oneOf("|k|/|0|1|-1|99999999999999999999|%|%ff|%00|..|*|{a,b}[|\u00ff|a b|<a>|true");
  }

  String json(int depth) {
    StringJoiner members = new StringJoiner(",", "{", "}");
    if (depth == 0 && !oneIn(5)) {
      members.add("\"bucket\":\"" + BUCKET + "\"");
    }
    while (!oneIn(2)) {
      String name =
          oneIn(4)
              ? text()
              : oneOf(
                  "key|key|keys|prefix|delimiter|glob|maxKeys|continuationToken|cursor|pin|session"
                      + "|afterIndex|historyId|uploadId|ops|op|size|etag|body|userMetadata");
      String value =
          switch (below(depth > 8 ? 3 : 5)) {
            case 0, 1 -> '"' + text() + '"';
            case 2 -> oneOf("0|7|-1|1e999|0.5|18446744073709551616|true|null|[\"k\"]|\"\\ud800\"");
            case 3 -> json(depth + 1);
            default -> "[" + json(depth + 1) + ",{}".repeat(upToBits(12)) + "]";
          };
      members.add('"' + name + "\":" + value);
    }
    return members.toString();
  }

  /** All that one connection sends to the native port. */
  byte[] nativeFrames() {
    ByteBuf out = Unpooled.buffer();
    Hello.Builder hello = Hello.newBuilder().setProtocolVersion(Frames.PROTOCOL_VERSION);
    hello.setNewestLevel(FormatLevel.NEWEST);
    Frames.write(out, oneIn(10) ? fill(hello, 3) : hello.build());
    for (int i = upToBits(8); i >= 0; i--) {
      Request.Builder request = Request.newBuilder().setId(i + 1L);
      FieldDescriptor operation =
          oneOf(Request.getDescriptor().getRealOneofs().getFirst().getFields());
      Frames.write(out, fill(request.setField(operation, valueOf(request, operation)), 40));
    }
    return damaged(out);
  }

  private Message fill(Message.Builder message, int rarity) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getName().equals("bucket") && field.getType() == FieldDescriptor.Type.STRING) {
        message.setField(field, oneIn(10) ? text() : BUCKET);
      } else if (field.isRepeated()) {
        while (oneIn(rarity)) {
          message.addRepeatedField(field, valueOf(message, field));
        }
      } else if (oneIn(rarity)) {
        message.setField(field, valueOf(message, field));
      }
    }
    return message.build();
  }

  private Object valueOf(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> Integer.valueOf(random.nextInt() >> below(Integer.SIZE));
      case LONG -> Long.valueOf(random.nextLong() >> below(Long.SIZE));
      case FLOAT, DOUBLE -> field.getDefaultValue();
      case BOOLEAN -> oneIn(2);
      case STRING -> text();
      case BYTE_STRING -> ByteString.copyFromUtf8(text());
      case ENUM -> oneOf(field.getEnumType().getValues());
      case MESSAGE -> fill(parent.newBuilderForField(field), 3);
    };
  }

  /** Returns the bytes, at times with a few changed or with the end cut off. */
  byte[] damaged(ByteBuf whole) {
    byte[] bytes = ByteBufUtil.getBytes(whole);
    while (oneIn(3)) {
      bytes[below(bytes.length)] = (byte) below(256);
    }
    return oneIn(5) ? Arrays.copyOf(bytes, below(bytes.length)) : bytes;
  }
}
