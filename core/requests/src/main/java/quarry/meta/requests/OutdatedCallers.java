package quarry.meta.requests;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongSupplier;
import quarry.meta.protocol.wire.OutdatedCaller;

/**
 * The callers whose requests format level 4 refuses, as one node has seen them since it started.
 * {@code quarry-meta upgrade} collects them from every node's status. Thread-safe.
 */
public final class OutdatedCallers {
  /** Bounds the node's memory and its status. The caller seen longest ago is forgotten first. */
  static final int MAX_CALLERS = 100;

  private record Key(String caller, String reason) {}

  private final LongSupplier nanos;
  private final LinkedHashMap<Key, Long> lastSeenNanos = new LinkedHashMap<>();

  public OutdatedCallers(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Records a request that level 4 would refuse.
   *
   * @param caller whatever lets an operator find the program: its credential, host or bucket
   * @param reason what the program does wrong and how to mend it, continuing a sentence that begins
   *     with the caller
   */
  public synchronized void note(String caller, String reason) {
    lastSeenNanos.putLast(new Key(caller, reason), nanos.getAsLong());
    if (lastSeenNanos.size() > MAX_CALLERS) {
      lastSeenNanos.pollFirstEntry();
    }
  }

  public synchronized List<OutdatedCaller> list() {
    long now = nanos.getAsLong();
    return lastSeenNanos.entrySet().stream()
        .map(
            seen ->
                OutdatedCaller.newBuilder()
                    .setCaller(seen.getKey().caller())
                    .setReason(seen.getKey().reason())
                    .setSecondsAgo((now - seen.getValue()) / 1_000_000_000)
                    .build())
        .toList();
  }
}
