package quarry.meta.namespace.write;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.RemovalWait;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Removes the parts that nothing holds, a few in each write. Each step logs how far it has got with
 * the rows that it deletes, so the next leader goes on from there and no part goes twice. For the
 * pipeline's thread.
 */
final class PartRemover {
  // Together they keep an entry's share of this work to about a millisecond.
  private static final int PARTS_PER_STEP = 128;
  private static final int STEPS_AT_ONCE = 4;

  /** Further removals are found again in the store. */
  private static final int MAX_KNOWN = 4096;

  private final RemovalSearch search;
  private final WithheldBlobs withheld;
  private final Consumer<PendingWrite> pipeline;

  /** Removals that wait for their next step, and those whose step is under way. */
  private final SequencedSet<RowKey> due = new LinkedHashSet<>();

  private final Set<RowKey> running = new HashSet<>();

  /** Those that the search has found and that have had no step. It goes on when there are none. */
  private final Set<RowKey> found = new HashSet<>();

  PartRemover(
      AppliedState state,
      PipelineHost host,
      WithheldBlobs withheld,
      Consumer<PendingWrite> pipeline) {
    this.search = new RemovalSearch(state, host);
    this.withheld = withheld;
    this.pipeline = pipeline;
    if (state.views().position().totals().digest() != 0) {
      search.wantPassAt(0);
    }
  }

  /** Must see every effect that is decided. */
  void onDecided(Effect effect, Draft draft) {
    byte[] after = effect.after();
    if (effect.key().kind() == RowKind.OBJECT_MODEL_MARK && BlobRows.isDeferring(effect.before())) {
      search.wantPassAt(draft.number());
    } else if (!effect.key().kind().isRemoval()) {
      return;
    } else if (after == null || RemovalWait.of(effect.key(), after) == RemovalWait.FOR_MIGRATION) {
      due.remove(effect.key());
      found.remove(effect.key());
    } else if (effect.before() == null
        && RemovalWait.of(effect.key(), after) == RemovalWait.FOR_PROOF) {
      withheld.onWithheld();
    } else if (due.size() < MAX_KNOWN) {
      due.add(effect.key());
    } else {
      search.wantPassAt(draft.number());
    }
  }

  void poll() {
    withheld.poll(due::add);
    if (!due.isEmpty()) {
      due.stream()
          .filter(row -> !running.contains(row))
          .limit((long) STEPS_AT_ONCE - running.size())
          .toList()
          .forEach(this::submit);
    }
    if (found.isEmpty()) {
      search.poll(this::onFound);
    }
  }

  private void onFound(RemovalSearch.Found step) {
    if (step.hasWithheld()) {
      withheld.onWithheld();
    }
    found.addAll(step.ready());
    due.addAll(step.ready());
  }

  private void submit(RowKey removal) {
    found.remove(removal);
    due.remove(removal);
    running.add(removal);
    pipeline.accept(
        new PendingWrite(
            "",
            txn -> step(removal, txn),
            reply -> {
              running.remove(removal);
              if (reply.getError() != ErrorCode.OK) {
                due.add(removal);
              }
            }));
  }

  private static Outcome step(RowKey row, Transaction txn) {
    long id = UploadRows.idOf(row.bytes());
    RowKey begun =
        UploadRows.removalKey(Keys.bucketOf(row.bytes()), NumberedKeys.keyOf(row.bytes()), id);
    txn.load(List.of(row, begun, RemovalSearch.markOf(row)));
    byte[] stored = txn.get(row);
    RemovalWait wait = stored == null ? null : RemovalWait.of(row, stored);
    if (stored != null
        && !(wait == RemovalWait.FOR_MIGRATION
            && BlobRows.isDeferring(txn.get(RemovalSearch.markOf(row))))) {
      PartRows.Removal removal =
          PartRows.Removal.decode(wait == null ? stored : PartRows.Removal.ofAll());
      NavigableMap<RowKey, byte[]> parts =
          txn.range(
              new KeyRange(PartRows.key(id, removal.from()), PartRows.end(id)), PARTS_PER_STEP);
      int number = 0;
      for (Map.Entry<RowKey, byte[]> part : parts.entrySet()) {
        number = PartRows.decode(part.getValue()).getNumber();
        if (!removal.kept().get(number)) {
          txn.delete(part.getKey());
        }
      }
      boolean isDone = parts.size() < PARTS_PER_STEP || number == Limits.PARTS;
      if (isDone || !row.equals(begun)) {
        txn.delete(row);
      }
      if (!isDone) {
        txn.put(begun, new PartRows.Removal(number + 1, removal.kept()).encode());
      }
    }
    return new Outcome(ErrorCode.OK, 0, 0);
  }
}
