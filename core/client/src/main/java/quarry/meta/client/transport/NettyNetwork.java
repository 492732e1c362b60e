package quarry.meta.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.client.routing.Network;

/**
 * The connections of one event loop. Requests gather in one buffer per connection, which is flushed
 * behind the tasks already queued: at once for a lone caller, and in large writes under load.
 */
final class NettyNetwork implements Network {
  private final EventLoop loop;
  private final Targets targets;
  private final FirstGreetings<NettyConnection> firstGreetings;
  private final List<NettyConnection> unflushed = new ArrayList<>();
  private final Runnable flushTask = this::flush;

  NettyNetwork(EventLoop loop, Targets targets) {
    this.loop = loop;
    this.targets = targets;
    this.firstGreetings = new FirstGreetings<>(loop);
  }

  @Override
  public Connection open(String address, Events events) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true);
    return new NettyConnection(
        bootstrap, targets.find(address), targets.trust(), firstGreetings, events, this::flushSoon);
  }

  @Override
  public void hint(String address, List<String> ips) {
    targets.hint(address, ips);
  }

  private void flushSoon(NettyConnection connection) {
    if (unflushed.isEmpty()) {
      loop.execute(flushTask);
    }
    unflushed.add(connection);
  }

  private void flush() {
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).flush();
    }
    unflushed.clear();
  }
}
