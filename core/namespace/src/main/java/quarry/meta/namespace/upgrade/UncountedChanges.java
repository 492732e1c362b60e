package quarry.meta.namespace.upgrade;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import quarry.meta.namespace.codec.Amount;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;

/**
 * The decided changes to rows that their buckets' totals do not cover yet. A {@link UsageSurvey}
 * reads applied rows, and adds those of these that its view lacked. For the pipeline's thread.
 */
final class UncountedChanges {
  private record Change(long payload, RowKey key, Amount amount) {}

  /** Oldest first. */
  private final Deque<Change> changes = new ArrayDeque<>();

  void add(long payload, RowCodec.Counted codec, Effect effect) {
    Amount amount = new Amount();
    amount.addChange(codec, effect.before(), effect.after());
    changes.add(new Change(payload, effect.key(), amount));
  }

  /** Forgets the changes of the payloads up to this number. */
  void forgetThrough(long payload) {
    while (!changes.isEmpty() && changes.getFirst().payload <= payload) {
      changes.removeFirst();
    }
  }

  /** Shows each change that has not been forgotten. */
  void forEach(BiConsumer<RowKey, Amount> action) {
    changes.forEach(change -> action.accept(change.key, change.amount));
  }
}
