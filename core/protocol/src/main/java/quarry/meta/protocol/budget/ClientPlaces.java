package quarry.meta.protocol.budget;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The clients' connections, and which of them gives way when all places are taken: one of the
 * credential that has the most, and within a credential one of the address that has the most.
 *
 * <p>The invariant: while a credential's writers hold at most half of its places, no number of
 * readers displaces one of them, or keeps a new one out. Not thread-safe.
 */
final class ClientPlaces {
  /** One credential's connections. */
  private static final class Holder {
    final ConnectionGroups byAddress = new ConnectionGroups();
    final Set<ConnectionBudget> writers = new HashSet<>();

    int size() {
      return byAddress.size();
    }

    Optional<ConnectionBudget> oldestReaderIn(Set<ConnectionBudget> some) {
      return some.stream().filter(each -> !writers.contains(each)).findFirst();
    }

    /** Past half, writers at one address could keep all other addresses out. */
    boolean sparesWriters() {
      return 2 * writers.size() <= size();
    }

    Optional<ConnectionBudget> spareOfBusiestAddress() {
      Set<ConnectionBudget> busiest = byAddress.largest();
      return oldestReaderIn(busiest)
          .or(() -> sparesWriters() ? Optional.empty() : busiest.stream().findFirst());
    }

    /** Is present unless it has no connection. */
    Optional<ConnectionBudget> spare() {
      return spareOfBusiestAddress().or(() -> oldestReaderIn(byAddress.all()));
    }
  }

  private final Map<String, Holder> byCredential = new LinkedHashMap<>();
  private final Map<ConnectionBudget, String> credentials = new HashMap<>();

  void add(ConnectionBudget connection, String credential, String address) {
    credentials.put(connection, credential);
    byCredential
        .computeIfAbsent(credential, absent -> new Holder())
        .byAddress
        .add(connection, address);
  }

  void onFirstWrite(ConnectionBudget connection) {
    Holder own = byCredential.get(credentials.get(connection));
    if (own != null) {
      own.writers.add(connection);
    }
  }

  void remove(ConnectionBudget connection) {
    String credential = credentials.remove(connection);
    Holder own = byCredential.get(credential);
    if (own != null) {
      own.byAddress.remove(connection);
      own.writers.remove(connection);
      if (own.size() == 0) {
        byCredential.remove(credential);
      }
    }
  }

  /** One connection answers for all of its credential's. */
  List<ConnectionBudget> revoked() {
    return byCredential.values().stream()
        .map(holder -> holder.byAddress.all())
        .filter(own -> own.iterator().next().isRevoked())
        .flatMap(Set::stream)
        .toList();
  }

  /** Between equals, taking one away would only have them take turns at reconnecting. */
  boolean makeRoomFor(String credential, String address, boolean hasWrite) {
    Holder own = byCredential.getOrDefault(credential, new Holder());
    Holder most =
        byCredential.values().stream().max(Comparator.comparingInt(Holder::size)).orElse(own);
    Optional<ConnectionBudget> spare = Optional.empty();
    if (most.size() > own.size() + 1 && canSpare(most.byAddress.largest())) {
      spare = most.spare();
    } else if (own.byAddress.largest().size() > own.byAddress.sizeOf(address) + 1) {
      spare = own.spareOfBusiestAddress();
    }
    if (spare.isEmpty() && hasWrite) {
      spare = own.oldestReaderIn(own.byAddress.all());
    }
    spare.ifPresent(this::evict);
    return spare.isPresent();
  }

  /** Many modest callers may share a credential, and each gets its turn. */
  private static boolean canSpare(Set<ConnectionBudget> ofAddress) {
    return ofAddress.size() > 1 || !ofAddress.iterator().next().isNewcomer();
  }

  void evictFromBusiestAddress() {
    Collections.max(
            byCredential.values(), Comparator.comparingInt(each -> each.byAddress.largest().size()))
        .spare()
        .ifPresent(this::evict);
  }

  private void evict(ConnectionBudget connection) {
    remove(connection);
    connection.evict();
  }

  int size() {
    return credentials.size();
  }
}
