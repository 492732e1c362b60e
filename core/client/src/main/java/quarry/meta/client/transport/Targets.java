package quarry.meta.client.transport;

import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Addresses;

/**
 * Does what may block before a connection can be made, away from the event loops: looking up the
 * name, and reading the certificate. Thread-safe.
 */
final class Targets {
  record Target(InetSocketAddress address, @Nullable SslContext tls) {}

  private final Executor helpers;
  private final @Nullable Supplier<SslContext> tls;

  /** Shared, so that a lookup that hangs takes one thread however often its node is dialled. */
  private final Map<String, CompletableFuture<Target>> underWay = new ConcurrentHashMap<>();

  Targets(Executor helpers, @Nullable Supplier<SslContext> tls) {
    this.helpers = helpers;
    this.tls = tls;
  }

  CompletableFuture<Target> find(String address) {
    CompletableFuture<Target> found =
        underWay.computeIfAbsent(
            address, absent -> CompletableFuture.supplyAsync(() -> lookUp(address), helpers));
    return found.whenComplete((target, failure) -> underWay.remove(address, found));
  }

  private Target lookUp(String address) {
    InetSocketAddress named = Addresses.parse(address);
    try {
      InetAddress host = InetAddress.getByName(named.getHostString());
      return new Target(
          new InetSocketAddress(host, named.getPort()), tls == null ? null : tls.get());
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
