package quarry.meta.protocol.budget;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which connections stay once there are too many. Whoever has the most loses its oldest:
 * among strangers, which have shown no credential yet, and among clients. Thread-safe.
 */
final class ConnectionTable {
  private final BudgetLimits limits;
  private final Groups strangers = new Groups();
  private final Groups clients = new Groups();
  private final Set<ConnectionBudget> peers = new HashSet<>();

  ConnectionTable(BudgetLimits limits) {
    this.limits = limits;
  }

  /** Always finds room, because known connections may not fill the table. */
  synchronized void addStranger(ConnectionBudget connection, String address) {
    strangers.add(connection, address);
    if (size() > limits.connections()) {
      evictOldest(strangers, strangers.largest());
    }
  }

  synchronized boolean promoteToClient(ConnectionBudget connection, String caller) {
    if (!strangers.contains(connection)) {
      return false;
    }
    if (clients.size() >= limits.clientConnections() || known() >= limits.knownConnections()) {
      Set<ConnectionBudget> most = clients.largest();
      // Between equals, taking one away would only have them take turns at reconnecting.
      if (most.size() <= clients.sizeOf(caller) + 1) {
        return false;
      }
      evictOldest(clients, most);
    }
    strangers.remove(connection);
    clients.add(connection, caller);
    return true;
  }

  synchronized boolean promoteToPeer(ConnectionBudget connection) {
    if (!strangers.contains(connection)) {
      return false;
    }
    if (known() >= limits.knownConnections()) {
      if (clients.size() == 0) {
        return false;
      }
      evictOldest(clients, clients.largest());
    }
    strangers.remove(connection);
    return peers.add(connection);
  }

  synchronized void remove(ConnectionBudget connection) {
    strangers.remove(connection);
    clients.remove(connection);
    peers.remove(connection);
  }

  synchronized int size() {
    return strangers.size() + known();
  }

  private int known() {
    return clients.size() + peers.size();
  }

  private static void evictOldest(Groups groups, Set<ConnectionBudget> group) {
    ConnectionBudget oldest = group.iterator().next();
    groups.remove(oldest);
    oldest.evict();
  }

  /** Connections by whose they are, the oldest first. */
  private static final class Groups {
    private final Map<String, Set<ConnectionBudget>> members = new LinkedHashMap<>();
    private final Map<ConnectionBudget, String> owners = new HashMap<>();

    void add(ConnectionBudget connection, String owner) {
      owners.put(connection, owner);
      members.computeIfAbsent(owner, absent -> new LinkedHashSet<>()).add(connection);
    }

    void remove(ConnectionBudget connection) {
      String owner = owners.remove(connection);
      if (owner != null) {
        members.computeIfPresent(
            owner, (same, group) -> group.remove(connection) && group.isEmpty() ? null : group);
      }
    }

    boolean contains(ConnectionBudget connection) {
      return owners.containsKey(connection);
    }

    int size() {
      return owners.size();
    }

    int sizeOf(String owner) {
      return members.getOrDefault(owner, Set.of()).size();
    }

    Set<ConnectionBudget> largest() {
      return members.isEmpty()
          ? Set.of()
          : Collections.max(members.values(), Comparator.comparingInt(Set::size));
    }
  }
}
