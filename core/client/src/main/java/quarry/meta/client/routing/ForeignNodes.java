package quarry.meta.client.routing;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The addresses at which another cluster has answered. Only greetings since a call began count for
 * it, because the client's own cluster may have returned since any earlier one.
 */
final class ForeignNodes {
  private record Greeting(String clusterId, long at) {
    boolean isDuring(Call call) {
      return at - (call.deadline - call.timeoutNanos) >= 0;
    }
  }

  private final Map<String, Greeting> byAddress = new LinkedHashMap<>();

  void add(String address, String clusterId, long now) {
    byAddress.put(address, new Greeting(clusterId, now));
  }

  void remove(String address) {
    byAddress.remove(address);
  }

  boolean areAll(Collection<String> addresses, Call call) {
    return addresses.stream()
        .map(byAddress::get)
        .allMatch(greeting -> greeting != null && greeting.isDuring(call));
  }

  /** Adds one of them, if there is any, to the reason why a call found no node. */
  String explain(String problem, Call call) {
    return byAddress.entrySet().stream()
        .filter(each -> each.getValue().isDuring(call))
        .filter(each -> !problem.contains(each.getValue().clusterId))
        .findFirst()
        .map(
            each ->
                "%s; %s belongs to another cluster, %s"
                    .formatted(problem, each.getKey(), each.getValue().clusterId))
        .orElse(problem);
  }
}
