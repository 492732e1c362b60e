package quarry.meta.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.security.Authority;
import quarry.meta.security.NodeSecurity;
import quarry.meta.security.Role;
import quarry.meta.server.net.Sockets;

/** An echo on a real socket, for the JDK's own TLS client. */
class ShortcutTlsTest {
  @TempDir Path temp;
  private final EventLoopGroup loops = Sockets.loops("echo", 1);
  private final CompletableFuture<Channel> served = new CompletableFuture<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final AtomicInteger shortcuts = new AtomicInteger();
  private final AtomicInteger usualWrites = new AtomicInteger();
  private final AtomicInteger readsAsked = new AtomicInteger();
  private volatile boolean damages;
  private volatile boolean pauses;

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** The client reads only after each burst, so the socket fills in the middle of records. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void bothStreamsKeepTheirOrderHoweverTheyAreCutOrHeldUp(long seed) throws Exception {
    Random random = new Random(seed);
    try (SSLSocket client = connect(new Random(seed))) {
      for (int burst = 0; burst < 40; burst++) {
        byte[] sent = new byte[1 + random.nextInt(burst % 8 == 0 ? 1 << 20 : 3000)];
        random.nextBytes(sent);
        for (int at = 0, length; at < sent.length; at += length) {
          length = Math.min(sent.length - at, 1 + random.nextInt(1 << random.nextInt(17)));
          client.getOutputStream().write(sent, at, length);
        }

        assertThat(Arrays.mismatch(client.getInputStream().readNBytes(sent.length), sent))
            .isEqualTo(-1);
        if (burst % 5 == 0) {
          // In TLS 1.3, this has both sides change their keys.
          client.startHandshake();
        }
      }
      assertThat(failure).isNotDone();
    }
    served.get().closeFuture().sync();
    assertThat(shortcuts).hasPositiveValue();
    assertThat(usualWrites).hasPositiveValue();
  }

  @Test
  void aDamagedRecordIsAnErrorAndIsNotPassedOn() throws Exception {
    try (SSLSocket client = connect(null)) {
      echo(client);
      damages = true;

      client.getOutputStream().write(1);

      assertThat(failure.get(1, TimeUnit.MINUTES)).hasCauseInstanceOf(SSLException.class);
      assertThat(shortcuts).hasValue(1);
    }
  }

  @Test
  void aConnectionThatIsPausedByWhatItReadsIsReadNoFurther() throws Exception {
    try (SSLSocket client = connect(null)) {
      echo(client);
      int before = loops.submit(readsAsked::get).get();
      pauses = true;

      echo(client);

      assertThat(loops.submit(readsAsked::get).get()).isEqualTo(before);
    }
  }

  private static void echo(SSLSocket client) throws IOException {
    client.getOutputStream().write(7);
    assertThat(client.getInputStream().read()).isEqualTo(7);
  }

  /** With a source of {@code cuts}, TLS gets its input in pieces of any size. */
  private SSLSocket connect(@Nullable Random cuts) throws Exception {
    Authority.create(temp.resolve("c"), "c1")
        .add("voter-1", Role.VOTER, List.of(), Duration.ofDays(1));
    SslContext server = new NodeSecurity(temp.resolve("c/voter-1")).httpTls();
    Channel port =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.SO_SNDBUF, 32 << 10)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    ShortcutTls tls = new ShortcutTls(server.newHandler(channel.alloc()).engine());
                    channel
                        .pipeline()
                        .addLast(new ReadCounter(), new Wire(cuts), tls, new Echo(tls));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    var jdk =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
    SSLSocket client = (SSLSocket) jdk.context().getSocketFactory().createSocket();
    client.setReceiveBufferSize(128 << 10);
    client.setTcpNoDelay(true);
    client.setSoTimeout(60_000);
    client.connect((InetSocketAddress) port.localAddress());
    client.startHandshake();
    served.get(1, TimeUnit.MINUTES);
    return client;
  }

  private final class ReadCounter extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {
      readsAsked.incrementAndGet();
      context.read();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      usualWrites.addAndGet(served.isDone() ? 1 : 0);
      context.write(message, promise);
    }
  }

  private final class Wire extends SimpleChannelInboundHandler<ByteBuf> {
    private final @Nullable Random cuts;

    Wire(@Nullable Random cuts) {
      this.cuts = cuts;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      if (damages) {
        input.setByte(input.writerIndex() - 1, ~input.getByte(input.writerIndex() - 1));
      }
      while (input.isReadable()) {
        int most = cuts == null ? Integer.MAX_VALUE : 1 + cuts.nextInt(1 << cuts.nextInt(17));
        context.fireChannelRead(input.readBytes(Math.min(most, input.readableBytes())));
      }
    }
  }

  private final class Echo extends SimpleChannelInboundHandler<ByteBuf> {
    private final ShortcutTls tls;

    Echo(ShortcutTls tls) {
      this.tls = tls;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent) {
        tls.openShortcut();
        served.complete(context.channel());
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
      context.channel().config().setAutoRead(!pauses);
      byte[] bytes = ByteBufUtil.getBytes(input);
      if (tls.trySend(bytes, bytes.length)) {
        shortcuts.incrementAndGet();
      } else {
        context.writeAndFlush(Unpooled.wrappedBuffer(bytes), context.voidPromise());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failure.complete(cause);
      context.close();
    }
  }
}
