package quarry.meta.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Stands behind a front end on a real port: records what it is asked, and answers as told. */
final class ScriptedNode implements RequestHandler, AutoCloseable {
  static final long INDEX = 42;

  final List<Request> requests = new CopyOnWriteArrayList<>();

  /** Taken out of {@link #requests}: the time that each change had used up. */
  final List<Long> ageNanos = new CopyOnWriteArrayList<>();

  /** The room that each call would have reserved for its reply. */
  final List<Long> replyBytes = new CopyOnWriteArrayList<>();

  /** That of a small node. */
  final Budget budget = new Budget(BudgetLimits.of(256 << 20, 4096));

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private volatile boolean predatesVersions;
  private volatile Function<Request, Reply> script = request -> Replies.ok(INDEX);

  /** Parses a message from protobuf's text form. */
  static <T extends Message> T proto(Class<T> type, String text) {
    try {
      return TextFormat.parse(text, type);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }

  static Request request(String text) {
    return proto(Request.class, text);
  }

  /** Sends bytes as they are, and returns all that comes back before the connection closes. */
  static String raw(URI endpoint, String request) throws IOException {
    try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  URI listen(BiConsumer<ChannelPipeline, ConnectionBudget> installer) {
    Channel server =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    installer.accept(channel.pipeline(), ChannelBudgets.open(budget, channel));
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    return URI.create("http://127.0.0.1:" + ((InetSocketAddress) server.localAddress()).getPort());
  }

  void script(Function<Request, Reply> script) {
    this.script = script;
  }

  void answer(Class<? extends Message> type, String body) {
    Reply reply = Replies.ok(INDEX, proto(type, body));
    script(request -> reply);
  }

  /** Refuses what needs format level 4, and leaves it out of {@link #requests}. */
  void predateVersions() {
    predatesVersions = true;
  }

  void refuse(ErrorCode error) {
    script(request -> Reply.newBuilder().setError(error).setIndex(INDEX).build());
  }

  /** Like a real node, answers some requests at once and others from another thread. */
  @Override
  public void handle(Call call) {
    Request request = call.request();
    if (predatesVersions && request.toString().matches("(?s).*(_versions? \\{|version_id:).*")) {
      call.finish(Replies.error(ErrorCode.UPGRADE_REQUIRED, ""));
      return;
    }
    if (request.hasDecideBy()) {
      ageNanos.add(request.getDecideBy().getNanos());
    }
    replyBytes.add(call.replyBytes());
    requests.add(request.toBuilder().clearDecideBy().clearIdempotency().clearPageForm().build());
    Reply reply = script.apply(request);
    if (requests.size() % 2 == 0) {
      call.finish(reply);
    } else {
      Thread.startVirtualThread(() -> call.finish(reply));
    }
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
