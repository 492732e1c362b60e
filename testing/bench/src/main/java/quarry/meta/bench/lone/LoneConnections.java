package quarry.meta.bench.lone;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.load.Sender;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One thread's connections. As with an S3 SDK, each has one request in flight, and a read waits for
 * a free connection. Unlike an SDK, this repeats no read that fails.
 */
final class LoneConnections implements Sender {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long TICK_MS = 100;

  /** More handshakes at once would only wait for each other, until they timed out. */
  private static final int MAX_OPENING = 64;

  private record Read(Request request, Consumer<Reply> done, long sentNanos) {
    boolean isLate() {
      return System.nanoTime() - sentNanos > TIMEOUT_NANOS;
    }
  }

  private final EventLoop loop;
  private final Dialect dialect;
  private final List<Connection> connections;
  private final ArrayDeque<Connection> free = new ArrayDeque<>();
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();
  private final AtomicInteger opened = new AtomicInteger();
  private volatile String lastProblem = "none";

  /** Keeps one connection open for each element of the list. */
  LoneConnections(EventLoop loop, List<Endpoint> endpoints, Dialect dialect) {
    this.loop = loop;
    this.dialect = dialect;
    this.connections = endpoints.stream().map(Connection::new).toList();
    loop.scheduleWithFixedDelay(this::tick, 0, TICK_MS, MILLISECONDS);
  }

  @Override
  public void send(Request request, Consumer<Reply> done) {
    Read read = new Read(request, done, System.nanoTime());
    loop.execute(
        () -> {
          waiting.add(read);
          dispatch();
        });
  }

  /** How many connections are ready for reads, or have one in flight. Any thread. */
  int opened() {
    return opened.get();
  }

  /** Any thread. */
  String lastProblem() {
    return lastProblem;
  }

  private void dispatch() {
    while (!waiting.isEmpty() && !free.isEmpty()) {
      free.removeFirst().send(waiting.removeFirst());
    }
  }

  private void tick() {
    while (!waiting.isEmpty() && waiting.getFirst().isLate()) {
      fail(waiting.removeFirst(), "no connection was free in time");
    }
    long opening = connections.stream().filter(each -> each.channel != null).count() - opened();
    for (Connection connection : connections) {
      if (connection.channel != null) {
        connection.closeIfLate();
      } else if (opening++ < MAX_OPENING) {
        connection.open();
      }
    }
  }

  private void fail(Read read, String why) {
    read.done.accept(Replies.unavailable(why + "; the last error was " + lastProblem));
  }

  private final class Connection {
    private final Endpoint endpoint;
    private @Nullable Channel channel;
    private @Nullable Read inFlight;
    private boolean isOpen;

    Connection(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    void closeIfLate() {
      if (channel != null && inFlight != null && inFlight.isLate()) {
        lastProblem = "a time-out";
        channel.close();
      }
    }

    void send(Read read) {
      inFlight = read;
      Channel open = Objects.requireNonNull(channel);
      open.writeAndFlush(dialect.message(read.request, endpoint), open.voidPromise());
    }

    private void open() {
      var connected =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel fresh) {
                      install(fresh);
                    }
                  })
              .connect(endpoint.address());
      channel = connected.channel();
      connected.addListener(
          outcome -> {
            if (!outcome.isSuccess()) {
              lastProblem = outcome.cause().toString();
            }
          });
      connected.channel().closeFuture().addListener(_ -> onClosed());
    }

    private void install(Channel fresh) {
      SslContext tls = endpoint.tls();
      if (tls != null) {
        int port = endpoint.address().getPort();
        fresh.pipeline().addLast(tls.newHandler(fresh.alloc(), endpoint.name(), port));
      }
      dialect.install(fresh.pipeline());
      fresh.pipeline().addLast(new Responses());
    }

    private void onClosed() {
      Read lost = inFlight;
      opened.addAndGet(isOpen ? -1 : 0);
      isOpen = false;
      channel = null;
      inFlight = null;
      free.remove(this);
      if (lost != null) {
        // The error that closed the connection may be reported only after the close.
        loop.execute(() -> fail(lost, "the connection to " + endpoint.address() + " closed"));
      }
    }

    private final class Responses extends SimpleChannelInboundHandler<Object> {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        Object greeting = dialect.greeting();
        if (greeting == null) {
          setOpen(context);
        } else {
          context.writeAndFlush(greeting, context.voidPromise());
        }
      }

      @Override
      protected void channelRead0(ChannelHandlerContext context, Object response)
          throws IOException {
        Read read = inFlight;
        if (!isOpen) {
          dialect.requireWelcome(response);
          setOpen(context);
          return;
        } else if (read == null) {
          throw new IOException("a response answers no request");
        }
        Reply reply = dialect.reply(read.request, response);
        inFlight = null;
        if (dialect.staysOpen(response)) {
          setFree(context);
        } else {
          context.close();
        }
        read.done.accept(reply);
      }

      private void setOpen(ChannelHandlerContext context) {
        isOpen = true;
        opened.incrementAndGet();
        setFree(context);
      }

      private void setFree(ChannelHandlerContext context) {
        if (context.channel().isActive()) {
          free.add(Connection.this);
          dispatch();
        }
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        lastProblem = cause.toString();
        context.close();
      }
    }
  }
}
