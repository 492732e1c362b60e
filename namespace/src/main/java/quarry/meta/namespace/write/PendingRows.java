package quarry.meta.namespace.write;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

/**
 * The newest decided value of each row whose change some undecided write may not have read. A
 * change stays here until it is applied and every read that began before that has been decided.
 * Otherwise two puts with {@code ifAbsent} could both succeed.
 */
final class PendingRows {
  private final Map<RowKey, Effect> latest = new HashMap<>();

  /** Returns the row's value for the next decision, given what was read from the store. */
  byte @Nullable [] current(RowKey key, byte @Nullable [] stored) {
    Effect effect = latest.get(key);
    return effect == null ? stored : effect.after();
  }

  /** Returns whether any row has the prefix, given enough of those in the store. */
  boolean anyRow(byte[] prefix, List<RowKey> stored) {
    return stored.stream().anyMatch(key -> !latest.containsKey(key))
        || latest.values().stream().anyMatch(effect -> isLiveUnder(prefix, effect));
  }

  void add(Effect effect) {
    latest.put(effect.key(), effect);
  }

  /** Forgets an effect, unless a later one has replaced it. Effects retire in order. */
  void retire(Effect effect) {
    latest.remove(effect.key(), effect);
  }

  private static boolean isLiveUnder(byte[] prefix, Effect effect) {
    byte[] key = effect.key().bytes();
    return effect.after() != null && Keys.startsWith(key, key.length, prefix, prefix.length);
  }
}
