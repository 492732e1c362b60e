package quarry.meta.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.budget.Costs;
import quarry.meta.protocol.budget.ParseCost;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

class PlainStatsTest {
  private static final Request STAT =
      Request.newBuilder()
          .setHistoryId(7)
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

  private static void compare(byte[] frame) throws IOException {
    Request parsed;
    try {
      parsed = PlainStats.parse(frame, frame.length);
    } catch (IOException malformed) {
      assertThatIOException().isThrownBy(() -> Request.parseFrom(frame));
      return;
    }
    if (parsed != null) {
      assertThat(parsed).isEqualTo(Request.parseFrom(frame));
    }
  }

  private static byte[] asTheClientSends() {
    ByteBuf out = Unpooled.buffer();
    Frames.writeWithId(out, STAT, NUMBERED.getId());
    return ByteBufUtil.getBytes(out.skipBytes(Integer.BYTES));
  }
}
