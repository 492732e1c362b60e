package quarry.meta.protocol.budget;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which connections stay once there are too many. Whoever has the most loses its oldest:
 * among strangers, which have shown no credential or a revoked one, by address; and among clients
 * by credential, and within one by address. Thread-safe.
 */
final class ConnectionTable {
  /** A command opens one or two to each node. */
  private static final int PLACES_FOR_ADMINS = 8;

  private final BudgetLimits limits;
  private final Groups strangers = new Groups();
  private final Clients clients = new Clients();
  private final Set<ConnectionBudget> peers = new HashSet<>();

  /** These count among the peers, so no client displaces them. */
  private final Set<ConnectionBudget> admins = new HashSet<>();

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

  synchronized boolean promoteToClient(
      ConnectionBudget connection, String credential, String address) {
    if (!strangers.contains(connection)) {
      return false;
    }
    if (isFullForClients()) {
      demoteRevoked();
    }
    if (isFullForClients() && !clients.makeRoomFor(credential, address)) {
      return false;
    }
    strangers.remove(connection);
    clients.add(connection, credential, address);
    connection.isClient = true;
    return true;
  }

  /** Such a connection is not closed, since a proxy may send other callers' requests on it. */
  private void demoteRevoked() {
    for (ConnectionBudget connection : clients.revoked()) {
      clients.remove(connection);
      strangers.add(connection, connection.address);
      connection.isClient = false;
    }
  }

  synchronized boolean promoteToPeer(ConnectionBudget connection) {
    if (!strangers.contains(connection)) {
      return false;
    }
    if (known() >= limits.knownConnections()) {
      if (clients.size() == 0) {
        return false;
      }
      clients.evictFromBusiestAddress();
    }
    strangers.remove(connection);
    return peers.add(connection);
  }

  /** Only where clients have all of their places, so that idle admins do not hold these. */
  synchronized void promoteToAdmin(ConnectionBudget connection) {
    if (isFullForClients() && admins.size() < PLACES_FOR_ADMINS && promoteToPeer(connection)) {
      admins.add(connection);
      connection.isClient = true;
    }
  }

  synchronized void remove(ConnectionBudget connection) {
    strangers.remove(connection);
    clients.remove(connection);
    peers.remove(connection);
    admins.remove(connection);
  }

  synchronized int size() {
    return strangers.size() + known();
  }

  private boolean isFullForClients() {
    return clients.size() >= limits.clientConnections() || known() >= limits.knownConnections();
  }

  private int known() {
    return clients.size() + peers.size();
  }

  private static void evictOldest(Groups groups, Set<ConnectionBudget> group) {
    ConnectionBudget oldest = group.iterator().next();
    groups.remove(oldest);
    oldest.evict();
  }

  /** Each credential's connections, by address. */
  private static final class Clients {
    private final Map<String, Groups> byCredential = new LinkedHashMap<>();
    private final Map<ConnectionBudget, String> credentials = new HashMap<>();

    void add(ConnectionBudget connection, String credential, String address) {
      credentials.put(connection, credential);
      byCredential.computeIfAbsent(credential, absent -> new Groups()).add(connection, address);
    }

    void remove(ConnectionBudget connection) {
      String credential = credentials.remove(connection);
      Groups own = credential == null ? null : byCredential.get(credential);
      if (own != null) {
        own.remove(connection);
        if (own.size() == 0) {
          byCredential.remove(credential);
        }
      }
    }

    /** One connection answers for all of its credential's. */
    List<ConnectionBudget> revoked() {
      return byCredential.values().stream()
          .map(Groups::all)
          .filter(own -> own.iterator().next().isRevoked())
          .flatMap(Set::stream)
          .toList();
    }

    /** Between equals, taking one away would only have them take turns at reconnecting. */
    boolean makeRoomFor(String credential, String address) {
      Groups own = byCredential.getOrDefault(credential, new Groups());
      Groups most = largest();
      if (most.size() > own.size() + 1 && canSpare(most.largest())) {
        evictFrom(most);
      } else if (own.largest().size() > own.sizeOf(address) + 1) {
        evictFrom(own);
      } else {
        return false;
      }
      return true;
    }

    /** Many modest callers may share a credential, and each gets its turn. */
    private static boolean canSpare(Set<ConnectionBudget> ofAddress) {
      return ofAddress.size() > 1 || !ofAddress.iterator().next().isNewcomer();
    }

    void evictFromBusiestAddress() {
      evictFrom(
          Collections.max(
              byCredential.values(), Comparator.comparingInt(each -> each.largest().size())));
    }

    private void evictFrom(Groups ofCredential) {
      ConnectionBudget oldest = ofCredential.largest().iterator().next();
      remove(oldest);
      oldest.evict();
    }

    private Groups largest() {
      return byCredential.values().stream()
          .max(Comparator.comparingInt(Groups::size))
          .orElseGet(Groups::new);
    }

    int size() {
      return credentials.size();
    }
  }

  /** Connections by whose they are, the oldest first. */
  private static final class Groups {
    private final Map<String, Set<ConnectionBudget>> members = new LinkedHashMap<>();
    private final Map<ConnectionBudget, String> owners = new LinkedHashMap<>();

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

    Set<ConnectionBudget> all() {
      return owners.keySet();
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
