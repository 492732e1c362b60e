package quarry.meta.server.status;

import io.netty.util.NetUtil;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Dialing;

/**
 * What the voters' names stand for, as this node last found. A client's JVM keeps an old answer for
 * 30 s, in which every voter may have moved. Core thread only.
 */
final class VoterIps {
  private record Lookup(List<String> before, CompletableFuture<List<String>> result) {
    List<String> newest() {
      return result.getNow(before);
    }
  }

  private final Map<String, Lookup> byAddress = new HashMap<>();

  /** Looks each name up again, unless its last look-up is still under way. */
  void refresh(List<Peer> voters) {
    List<String> addresses = voters.stream().map(Peer::address).toList();
    byAddress.keySet().retainAll(addresses);
    for (String address : addresses) {
      Lookup last = byAddress.get(address);
      if (last == null || last.result().isDone()) {
        var result =
            CompletableFuture.supplyAsync(() -> lookUp(address), Thread::startVirtualThread);
        byAddress.put(address, new Lookup(of(address), result));
      }
    }
  }

  /** Empty unless the address has a name. */
  List<String> of(String address) {
    Lookup lookup = byAddress.get(address);
    return lookup == null ? List.of() : lookup.newest();
  }

  private static List<String> lookUp(String address) {
    try {
      if (NetUtil.createByteArrayFromIpAddressString(Addresses.parse(address).getHostString())
          != null) {
        return List.of();
      }
      return Dialing.lookUp(address).stream()
          .map(found -> NetUtil.toAddressString(found.getAddress()))
          .toList();
    } catch (UnknownHostException | IllegalArgumentException e) {
      return List.of();
    }
  }
}
