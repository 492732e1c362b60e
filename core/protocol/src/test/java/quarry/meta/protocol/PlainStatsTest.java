package quarry.meta.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.budget.Costs;
import quarry.meta.protocol.budget.ParseCost;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

class PlainStatsTest {
  private static final Request STAT =
      Request.newBuilder()
          .setHistoryId(7)
          .setSeenIndex(300)
          .setSeenEra(8)
          .setStat(Stat.newBuilder().setBucket("abc").setKey(ByteString.copyFromUtf8("dir/é")))
          .build();

  private static final Request NUMBERED = STAT.toBuilder().setId(300).build();

  @Test
  void takesAStatWithItsIdAtEitherEnd() throws IOException {
    for (byte[] frame : new byte[][] {asTheClientSends(), NUMBERED.toByteArray()}) {
      assertThat(PlainStats.parse(frame, frame.length)).isEqualTo(NUMBERED);
      assertThat(ParseCost.of(Request.getDescriptor()).cost(CodedInputStream.newInstance(frame)))
          .isEqualTo((long) Costs.partsOfCommon(NUMBERED) * Costs.PART_BYTES);
    }
  }

  @Test
  void leavesAStatWithAnOptionToTheGeneratedParser() throws IOException {
    for (Request.Builder other :
        new Request.Builder[] {
          STAT.toBuilder().setMaxStalenessMs(0), STAT.toBuilder().setCaller("somebody")
        }) {
      byte[] frame = other.build().toByteArray();
      assertThat(PlainStats.parse(frame, frame.length)).isNull();
    }
  }

  @Test
  void neverDisagreesWithTheGeneratedParser() throws IOException {
    byte[] whole = asTheClientSends();
    for (int at = 0; at < whole.length; at++) {
      compare(Arrays.copyOf(whole, at));
      for (int value = 0; value < 256; value++) {
        byte[] changed = whole.clone();
        changed[at] = (byte) value;
        compare(changed);
      }
    }
  }

  @Test
  void neverDisagreesOnFieldsThatAreRepeatedReorderedPaddedOrCutShort() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    int taken = 0;
    for (int i = 0; i < Integer.getInteger("stat.frames", 20_000); i++) {
      byte[] frame = fields(random, true).toByteArray();
      taken += compare(frame) ? 1 : 0;
      compare(Arrays.copyOf(frame, random.nextInt(frame.length + 1)));
    }
    assertThat(taken).isGreaterThan(1000);
  }

  /** The fields of a request or of its stat: mostly the usual ones, in the usual order. */
  private static ByteString fields(RandomGenerator random, boolean ofRequest) {
    List<Integer> usual =
        ofRequest
            ? List.of(Request.STAT_FIELD_NUMBER, Request.HISTORY_ID_FIELD_NUMBER, 1)
            : List.of(Stat.BUCKET_FIELD_NUMBER, Stat.KEY_FIELD_NUMBER);
    ByteString.Output out = ByteString.newOutput();
    for (int i = 0; i < usual.size() || random.nextInt(6) == 0; i++) {
      int number = usual.get(i < usual.size() ? i : random.nextInt(usual.size()));
      int type = !ofRequest || number == usual.get(0) ? 2 : number == 1 ? 0 : 1;
      boolean isOdd = random.nextInt(12) == 0;
      varint(isOdd ? random.nextInt(256) : number << 3 | type, random, out);
      if (type == 0) {
        varint(random.nextLong() >>> random.nextInt(64), random, out);
      } else {
        byte[] value = ofRequest && type == 2 ? fields(random, false).toByteArray() : text(random);
        if (type == 2) {
          varint(value.length + (random.nextInt(12) == 0 ? random.nextInt(-3, 4) : 0), random, out);
        }
        out.write(value, 0, value.length);
      }
    }
    return out.toByteString();
  }

  private static byte[] text(RandomGenerator random) {
    byte[] text = "abcdefgh".getBytes(UTF_8);
    text[random.nextInt(text.length)] = (byte) random.nextInt(160);
    return text;
  }

  /** Sometimes with more bytes than it needs, or may have. */
  private static void varint(long value, RandomGenerator random, ByteString.Output out) {
    int padding = random.nextInt(12) == 0 ? random.nextInt(11) : 0;
    long rest = value;
    for (; rest >>> 7 != 0 || padding-- > 0; rest >>>= 7) {
      out.write((int) rest | 0x80);
    }
    out.write((int) rest);
  }

  /** Returns whether it took the frame. A reader's array holds older frames after this one. */
  private static boolean compare(byte[] frame) throws IOException {
    Request parsed;
    try {
      byte[] array = ByteString.copyFrom(frame).concat(NUMBERED.toByteString()).toByteArray();
      parsed = PlainStats.parse(array, frame.length);
    } catch (IOException malformed) {
      assertThatIOException().isThrownBy(() -> Request.parseFrom(frame));
      return false;
    }
    if (parsed != null) {
      assertThat(parsed).isEqualTo(Request.parseFrom(frame));
    }
    return parsed != null;
  }

  private static byte[] asTheClientSends() {
    ByteBuf out = Unpooled.buffer();
    Frames.writeWithId(out, STAT, NUMBERED.getId());
    return ByteBufUtil.getBytes(out.skipBytes(Integer.BYTES));
  }
}
