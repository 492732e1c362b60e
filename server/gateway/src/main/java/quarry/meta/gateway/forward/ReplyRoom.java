package quarry.meta.gateway.forward;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The memory for replies that are arriving from the store. Any tenant may use all of it, but a
 * reply fails only if no other tenant holds more than its own. The store's event loop only.
 */
final class ReplyRoom {
  /** One reply's part of the room. */
  static final class Claim {
    private final String tenant;
    private final Runnable onEvicted;
    private long bytes;

    Claim(String tenant, Runnable onEvicted) {
      this.tenant = tenant;
      this.onEvicted = onEvicted;
    }
  }

  private final Set<Claim> claims = new LinkedHashSet<>();
  private long freeBytes;

  ReplyRoom(long bytes) {
    this.freeBytes = bytes;
  }

  /** Returns false if the reply must fail. Its claim is then still to be released. */
  boolean grow(Claim claim, int bytes) {
    claims.add(claim);
    claim.bytes += bytes;
    freeBytes -= bytes;
    while (freeBytes < 0) {
      Claim evicted = largestOfLargestTenant();
      if (evicted.tenant.equals(claim.tenant)) {
        return false;
      }
      release(evicted);
      evicted.onEvicted.run();
    }
    return true;
  }

  void release(Claim claim) {
    if (claims.remove(claim)) {
      freeBytes += claim.bytes;
    }
  }

  private Claim largestOfLargestTenant() {
    Map<String, Long> held = new HashMap<>();
    claims.forEach(each -> held.merge(each.tenant, each.bytes, Long::sum));
    return claims.stream()
        .max(
            comparingLong((Claim each) -> held.getOrDefault(each.tenant, 0L))
                .thenComparingLong(each -> each.bytes))
        .orElseThrow();
  }
}
