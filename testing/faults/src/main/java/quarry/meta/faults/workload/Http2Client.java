package quarry.meta.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import quarry.meta.faults.workload.S3Transport.Response;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * HTTP/2 without TLS, which the JDK's client reaches only by an upgrade. As behind the proxy, all
 * callers share one connection to each node, and one that gives up resets only its stream.
 * Thread-safe.
 */
final class Http2Client implements S3Transport.Wire, AutoCloseable {
  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Map<String, ChannelFuture> connections = new ConcurrentHashMap<>();

  @Override
  public Response exchange(
      String method, URI uri, Map<String, String> headers, String body, Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    Reader reader = new Reader();
    Channel stream = open(uri, reader, deadline);
    Http2Headers head =
        new DefaultHttp2Headers().method(method).scheme("http").authority(uri.getAuthority());
    head.path(uri.getRawPath() + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery()));
    headers.forEach(head::add);
    byte[] content = body.getBytes(UTF_8);
    if (!method.equals("GET") && !method.equals("HEAD")) {
      head.addInt("content-length", content.length);
    }
    var _ = stream.write(new DefaultHttp2HeadersFrame(head, content.length == 0));
    if (content.length > 0) {
      var _ = stream.write(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(content), true));
    }
    stream.flush();
    try {
      return reader.response.get(deadline - System.nanoTime(), NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw JsonTransport.failure(ErrorCode.OUTCOME_UNKNOWN, 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw JsonTransport.failure(ErrorCode.OUTCOME_UNKNOWN, 0);
    } finally {
      var _ = stream.close();
    }
  }

  @Override
  public void close() {
    var _ = loop.shutdownGracefully(0, 0, NANOSECONDS);
  }

  private Channel open(URI uri, Reader reader, long deadline) {
    ChannelFuture connection =
        connections.compute(
            uri.getAuthority(),
            (_, old) -> old != null && old.channel().isOpen() ? old : connect(uri));
    if (connection.awaitUninterruptibly(deadline - System.nanoTime(), NANOSECONDS)
        && connection.isSuccess()) {
      var stream = new Http2StreamChannelBootstrap(connection.channel()).handler(reader).open();
      if (stream.awaitUninterruptibly().isSuccess()) {
        return stream.getNow();
      }
    }
    throw JsonTransport.failure(ErrorCode.UNAVAILABLE, 0);
  }

  private ChannelFuture connect(URI uri) {
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        Http2FrameCodecBuilder.forClient().gracefulShutdownTimeoutMillis(0).build(),
                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()),
                        new ChannelInboundHandlerAdapter() {
                          @Override
                          public void exceptionCaught(ChannelHandlerContext context, Throwable e) {
                            var _ = context.close();
                          }
                        });
              }
            })
        .connect(uri.getHost(), uri.getPort());
  }

  /** Gathers one stream's response. */
  private static final class Reader extends SimpleChannelInboundHandler<Http2StreamFrame> {
    final CompletableFuture<Response> response = new CompletableFuture<>();
    private final Map<String, List<String>> headers = new HashMap<>();
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
      boolean isLast = false;
      if (frame instanceof Http2HeadersFrame head) {
        for (var each : head.headers()) {
          headers
              .computeIfAbsent(each.getKey().toString(), _ -> new ArrayList<>())
              .add(each.getValue().toString());
        }
        isLast = head.isEndStream();
      } else if (frame instanceof Http2DataFrame data) {
        body.writeBytes(ByteBufUtil.getBytes(data.content()));
        isLast = data.isEndStream();
      }
      if (isLast) {
        HttpHeaders all = HttpHeaders.of(headers, (_, _) -> true);
        int status = (int) all.firstValueAsLong(":status").orElse(0);
        response.complete(new Response(status, all, body.toString(UTF_8)));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      response.completeExceptionally(new IOException("the stream ended early"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      response.completeExceptionally(cause);
    }
  }
}
