package quarry.meta.server.admin;

import java.util.HashMap;
import java.util.Map;

/** The places of a queue, of which a credential gets no more than it leaves free. Thread-safe. */
final class Places {
  private final Map<String, Integer> taken = new HashMap<>();
  private int free;

  Places(int count) {
    this.free = count;
  }

  synchronized boolean take(String credential) {
    if (taken.getOrDefault(credential, 0) >= free) {
      return false;
    }
    taken.merge(credential, 1, Integer::sum);
    free--;
    return true;
  }

  synchronized void giveBack(String credential) {
    taken.computeIfPresent(credential, (_, count) -> count == 1 ? null : count - 1);
    free++;
  }
}
