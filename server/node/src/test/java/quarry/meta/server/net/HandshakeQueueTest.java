package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final HandshakeQueue queue = new HandshakeQueue(loop.eventLoop());
  private final List<Integer> passed = new ArrayList<>();

  @Test
  void theNewestGoesFirstAndOneThatHungUpIsSkipped() {
    connect().writeInbound(Unpooled.copyInt(1));
    EmbeddedChannel impatient = connect();
    ByteBuf unread = Unpooled.copyInt(2);
    impatient.writeInbound(unread);
    connect().writeInbound(Unpooled.copyInt(3));
    impatient.finish();
    assertThat(passed).isEmpty();

    loop.runPendingTasks();

    assertThat(passed).containsExactly(3, 1);
    assertThat(unread.refCnt()).isZero();
  }

  @Test
  void bytesThatArriveInPiecesStayInOrder() {
    EmbeddedChannel caller = connect();
    List.of(1, 2, 3).forEach(piece -> caller.writeInbound(Unpooled.copyInt(piece)));
    loop.runPendingTasks();
    assertThat(passed).containsExactly(1, 2, 3);
  }

  private EmbeddedChannel connect() {
    return new EmbeddedChannel(
        queue.newPlace(),
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            passed.add(bytes.readInt());
          }
        });
  }
}
