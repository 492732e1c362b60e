package quarry.meta.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quarry.meta.protocol.Dialing;
import quarry.meta.protocol.RevocationCount;

/** Asks one node for its {@link RevocationCount}. */
final class RevocationProbe extends ByteToMessageDecoder {
  private static final int TIMEOUT_MS = 3000;

  private final CompletableFuture<Integer> count;

  private RevocationProbe(CompletableFuture<Integer> count) {
    this.count = count;
  }

  /** Any failure gives {@link RevocationCount#UNKNOWN}. */
  static CompletableFuture<Integer> ask(
      Bootstrap bootstrap, CompletableFuture<Targets.Target> target) {
    CompletableFuture<Integer> count = new CompletableFuture<>();
    bootstrap
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel socket) {
                socket.pipeline().addLast(new RevocationProbe(count));
              }
            });
    target
        .thenAcceptAsync(
            found ->
                Dialing.connect(
                    bootstrap,
                    found.addresses(),
                    socket -> send(socket, count),
                    count::completeExceptionally),
            bootstrap.config().group())
        .exceptionally(
            failure -> {
              count.completeExceptionally(failure);
              return null;
            });
    return count.exceptionally(failure -> RevocationCount.UNKNOWN);
  }

  private static void send(Channel socket, CompletableFuture<Integer> count) {
    var timeout =
        socket.eventLoop().schedule(() -> socket.close(), TIMEOUT_MS, TimeUnit.MILLISECONDS);
    socket
        .closeFuture()
        .addListener(
            closed -> {
              timeout.cancel(false);
              count.complete(RevocationCount.UNKNOWN);
            });
    socket.writeAndFlush(RevocationCount.question(), socket.voidPromise());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (in.readableBytes() >= RevocationCount.MESSAGE_BYTES) {
      count.complete(RevocationCount.read(in));
      in.skipBytes(in.readableBytes());
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
