package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import quarry.meta.consensus.latency.LossRange;

class PacketLossTest {
  private final PacketLoss loss = new PacketLoss();

  @Test
  void lossCountsOnceItHasLastedThreeIntervals() {
    assertThat(sample(1000, 50, 50, 50).low()).isZero();
    assertThat(sample(1000, 50, 50, 50).low()).isZero();
    assertThat(sample(1000, 50, 50, 50)).isEqualTo(new LossRange(0.05, 0.05));
  }

  @Test
  void lossTowardsOnePeerRaisesOnlyTheHighEstimate() {
    sample(1000, 0, 120, 0);
    sample(1000, 0, 120, 0);

    assertThat(sample(1000, 0, 120, 0)).isEqualTo(new LossRange(0, 0.04));
  }

  @Test
  void aBurstRaisesOnlyTheHighEstimateAndIsForgotten() {
    assertThat(sample(1000, 250, 250)).isEqualTo(new LossRange(0, 0.01));
    for (int i = 0; i < 24; i++) {
      assertThat(sample(1000, 0, 0)).isEqualTo(new LossRange(0, 0.01));
    }
    assertThat(sample(1000, 0, 0)).isEqualTo(new LossRange(0, 0));
  }

  @Test
  void fewSegmentsMakeNoLargeShare() {
    sample(2, 1, 1);
    sample(2, 1, 1);

    assertThat(sample(2, 1, 1)).isEqualTo(new LossRange(0.005, 0.01));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelCountsAConnectionsSegments() throws Exception {
    EventLoopGroup loops = Sockets.loops("test", 1);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(loops)
              .channel(EpollSocketChannel.class)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      try (Socket accepted = server.accept()) {
        for (int i = 0; i < 3; i++) {
          channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {7})).sync();
          assertThat(accepted.getInputStream().read()).isEqualTo(7);
        }
        Segments counted = Segments.of(channel, Segments.NONE);
        assertThat(counted).isEqualTo(new Segments(3, 0));

        channel.close().sync();
        assertThat(Segments.of(channel, counted)).isEqualTo(counted);
      }
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private LossRange sample(int sentToEach, int... lost) {
    return loss.sample(Arrays.stream(lost).mapToObj(n -> new Segments(sentToEach, n)).toList());
  }
}
