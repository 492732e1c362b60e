package quarry.meta.protocol.budget;

import java.util.HashSet;
import java.util.Set;

/**
 * Decides which connections stay once there are too many. Whoever has the most loses its oldest:
 * among strangers, which have shown no credential or a revoked one, by address; and among clients
 * as {@link ClientPlaces} says. Thread-safe.
 */
final class ConnectionTable {
  /** A command opens one or two to each node. */
  private static final int PLACES_FOR_ADMINS = 8;

  private final BudgetLimits limits;
  private final ConnectionGroups strangers = new ConnectionGroups();
  private final ClientPlaces clients = new ClientPlaces();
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
      ConnectionBudget connection, String credential, String address, boolean hasWrite) {
    if (!strangers.contains(connection)) {
      return false;
    }
    if (isFullForClients()) {
      demoteRevoked();
    }
    if (isFullForClients() && !clients.makeRoomFor(credential, address, hasWrite)) {
      return false;
    }
    strangers.remove(connection);
    clients.add(connection, credential, address);
    connection.isClient = true;
    return true;
  }

  synchronized void onFirstWrite(ConnectionBudget connection) {
    clients.onFirstWrite(connection);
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

  private static void evictOldest(ConnectionGroups groups, Set<ConnectionBudget> group) {
    ConnectionBudget oldest = group.iterator().next();
    groups.remove(oldest);
    oldest.evict();
  }
}
