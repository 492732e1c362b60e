package quarry.meta.requests.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

class IdFinderTest {
  private static final int LONG = 1 << 20;

  private final IdFinder finder = new IdFinder();

  @Test
  void findsAnIdBehindALongField() {
    Stat stat = Stat.newBuilder().setKey(ByteString.copyFrom(new byte[LONG])).build();
    finder.scan(Unpooled.wrappedBuffer(Request.newBuilder().setStat(stat).build().toByteArray()));
    finder.scan(Unpooled.wrappedBuffer(Request.newBuilder().setId(7).build().toByteArray()));

    assertThat(finder.found()).isEqualTo(7);
  }

  @Test
  void givesUpOnAFrameOfNothingButTags() {
    ByteBuf zeros = Unpooled.wrappedBuffer(new byte[LONG]);
    finder.scan(zeros);

    assertThat(zeros.readerIndex()).isEqualTo(4096);
    assertThat(finder.found()).isZero();
  }
}
