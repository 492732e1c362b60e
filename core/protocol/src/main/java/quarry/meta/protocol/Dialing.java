package quarry.meta.protocol;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Connects to a name that may have several addresses, for nodes and clients alike. */
public final class Dialing {
  /** How long an address that says nothing keeps the next one waiting. */
  public static final int CONNECT_TIMEOUT_MS = 1_000;

  private Dialing() {}

  /** Asks the JVM's resolver, which blocks, for every address of a {@code host:port}. */
  public static List<InetSocketAddress> lookUp(String address) throws UnknownHostException {
    InetSocketAddress named = Addresses.parse(address);
    return Arrays.stream(InetAddress.getAllByName(named.getHostString()))
        .map(host -> new InetSocketAddress(host, named.getPort()))
        .toList();
  }

  /**
   * Tries the addresses until one accepts. The order is random, so that one which accepts and then
   * proves to be wrong or silent is not always the first.
   *
   * @param bootstrap its own connect timeout applies to the last address
   */
  public static void connect(
      Bootstrap bootstrap,
      Collection<InetSocketAddress> addresses,
      Consumer<Channel> onConnected,
      Consumer<Throwable> onFailed) {
    List<InetSocketAddress> shuffled = new ArrayList<>(addresses);
    Collections.shuffle(shuffled);
    connectInOrder(bootstrap, shuffled, onConnected, onFailed);
  }

  private static void connectInOrder(
      Bootstrap bootstrap,
      List<InetSocketAddress> left,
      Consumer<Channel> onConnected,
      Consumer<Throwable> onFailed) {
    boolean last = left.size() == 1;
    ChannelFutureListener next =
        result -> {
          if (result.isSuccess()) {
            onConnected.accept(result.channel());
          } else if (last) {
            onFailed.accept(result.cause());
          } else {
            connectInOrder(bootstrap, left.subList(1, left.size()), onConnected, onFailed);
          }
        };
    Bootstrap attempt =
        last
            ? bootstrap
            : bootstrap.clone().option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    attempt.connect(left.get(0)).addListener(next);
  }
}
