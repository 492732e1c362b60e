package quarry.meta.server.net;

import io.netty.util.NetUtil;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.Dialing;
import quarry.meta.protocol.Rotation;

/**
 * Makes each address of a seed's name a seed, with a link of its own. One link to the name could
 * stay for ever with a node that knows no voter, such as this one. The name still gets every second
 * turn, since its dial passes over dead addresses at once. Core thread only.
 */
final class SeedAddresses {
  private final Function<String, CompletableFuture<List<String>>> resolver;
  private final Map<String, Name> names = new HashMap<>();

  SeedAddresses() {
    this(name -> CompletableFuture.supplyAsync(() -> lookUp(name), PeerDialer.RESOLVER));
  }

  SeedAddresses(Function<String, CompletableFuture<List<String>>> resolver) {
    this.resolver = resolver;
  }

  /** Where the next message to a seed goes. */
  Peer next(Peer seed) {
    return new Peer("", names.computeIfAbsent(seed.address(), Name::new).next());
  }

  private static List<String> lookUp(String name) {
    try {
      return Dialing.lookUp(name).stream().map(NetUtil::toSocketAddressString).toList();
    } catch (UnknownHostException | IllegalArgumentException e) {
      return List.of(); // The name itself is then dialled, which reports this.
    }
  }

  private final class Name {
    private final String name;
    private final Rotation rotation = new Rotation(new SplittableRandom());
    private List<String> addresses = List.of();
    private boolean isTurnOfName;
    private CompletableFuture<List<String>> lookup = CompletableFuture.completedFuture(List.of());

    Name(String name) {
      this.name = name;
    }

    String next() {
      if (lookup.isDone()) {
        addresses = lookup.join();
        lookup = resolver.apply(name);
      }
      isTurnOfName = !isTurnOfName;
      return addresses.size() > 1 && !isTurnOfName ? rotation.next(addresses) : name;
    }
  }
}
