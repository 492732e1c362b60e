package quarry.meta.client.transport;

import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Dialing;

/**
 * Does what may block before a connection can be made, away from the event loops: looking up the
 * name, and reading the certificate. Thread-safe.
 */
final class Targets {
  record Target(
      InetSocketAddress named, Set<InetSocketAddress> addresses, @Nullable SslContext tls) {}

  /** In {@code name:port/ip}, which stands for one of a name's addresses. TLS sees the name. */
  private static final char ONLY_AT = '/';

  /** How often a client with calls reads the revocations in its folder. */
  private static final long REREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After a longer pause, replies wait until it has read them again. */
  private static final long OLD_TRUST_NANOS = 3 * REREAD_NANOS;

  private final Executor helpers;
  private final @Nullable Supplier<SslContext> tls;

  /** Shared, so that a lookup that hangs takes one thread however often its node is dialled. */
  private final Map<String, CompletableFuture<Target>> underWay = new ConcurrentHashMap<>();

  /** What the nodes say that a name stands for, which may be newer than the JVM's cached answer. */
  private final Map<String, List<String>> hints = new ConcurrentHashMap<>();

  private final Map<String, List<InetSocketAddress>> lastFound = new ConcurrentHashMap<>();

  private CompletableFuture<?> rereading = CompletableFuture.completedFuture(true);
  private volatile CompletableFuture<?> catchingUp = rereading;
  private volatile long rereadAt = System.nanoTime() - OLD_TRUST_NANOS;

  Targets(Executor helpers, @Nullable Supplier<SslContext> tls) {
    this.helpers = helpers;
    this.tls = tls;
  }

  /** Null without TLS, or with a caller's own context. */
  @Nullable NodeTrust trust() {
    return tls instanceof NodeTrust trust ? trust : null;
  }

  /** Never blocks, and a disk that hangs takes one thread. */
  void rereadTrustIfDue() {
    NodeTrust trust = trust();
    if (trust != null && System.nanoTime() - rereadAt > REREAD_NANOS) {
      reread(trust);
    }
  }

  private synchronized void reread(NodeTrust trust) {
    long now = System.nanoTime();
    if (rereading.isDone()) {
      rereading = CompletableFuture.runAsync(trust::reread, helpers);
      catchingUp = now - rereadAt > OLD_TRUST_NANOS ? rereading.copy() : catchingUp;
    }
    rereadAt = now;
  }

  /** Done unless what is known of revocations is too old to judge a reply by. */
  CompletableFuture<?> catchingUp() {
    return catchingUp;
  }

  CompletableFuture<Target> find(String address) {
    CompletableFuture<Target> found =
        underWay.computeIfAbsent(
            address, absent -> CompletableFuture.supplyAsync(() -> lookUp(address), helpers));
    return found.whenComplete((target, failure) -> underWay.remove(address, found));
  }

  void hint(String address, List<String> ips) {
    hints.put(address, ips);
  }

  /** See {@link quarry.meta.client.routing.Network#addressesBehind}. */
  List<String> addressesBehind(String seed) {
    // For the next call, since the name may have gained addresses.
    var unusedLookup = find(seed);
    return lastFound.getOrDefault(seed, List.of()).stream()
        .map(each -> seed + ONLY_AT + NetUtil.toAddressString(each.getAddress()))
        .toList();
  }

  private Target lookUp(String address) {
    int split = address.indexOf(ONLY_AT);
    if (split < 0) {
      return lookUpName(address);
    }
    InetSocketAddress named = Addresses.parse(address.substring(0, split));
    InetAddress ip = NetUtil.createInetAddressFromIpAddressString(address.substring(split + 1));
    InetSocketAddress only =
        new InetSocketAddress(Objects.requireNonNull(ip, address), named.getPort());
    return new Target(named, Set.of(only), tls == null ? null : tls.get());
  }

  private Target lookUpName(String address) {
    InetSocketAddress named = Addresses.parse(address);
    Set<InetSocketAddress> found = new HashSet<>();
    hints.getOrDefault(address, List.of()).stream()
        .map(NetUtil::createInetAddressFromIpAddressString)
        .filter(Objects::nonNull)
        .forEach(ip -> found.add(new InetSocketAddress(ip, named.getPort())));
    try {
      List<InetSocketAddress> resolved = Dialing.lookUp(address);
      lastFound.compute(address, (name, before) -> resolved.size() > 1 ? resolved : null);
      found.addAll(resolved);
    } catch (UnknownHostException e) {
      if (found.isEmpty()) {
        throw new UncheckedIOException(e);
      }
    }
    return new Target(named, found, tls == null ? null : tls.get());
  }
}
