package quarry.meta.protocol.budget;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Connections by whose they are, the oldest first. */
final class ConnectionGroups {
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
