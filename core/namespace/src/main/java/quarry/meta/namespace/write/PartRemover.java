package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.Feature;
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

  private final AppliedState state;
  private final PipelineHost host;
  private final WithheldBlobs withheld;
  private final Consumer<PendingWrite> pipeline;

  /** Removals that wait for their next step, and those whose step is under way. */
  private final SequencedSet<RowKey> due = new LinkedHashSet<>();

  private final Set<RowKey> running = new HashSet<>();

  /**
   * The store has removals that are not known here, once it has this payload. -1 if it has none.
   */
  private long unknownAt;

  private boolean isSearching;

  PartRemover(
      AppliedState state,
      PipelineHost host,
      WithheldBlobs withheld,
      Consumer<PendingWrite> pipeline) {
    this.state = state;
    this.host = host;
    this.withheld = withheld;
    this.pipeline = pipeline;
    boolean mayHaveAny =
        Feature.UPLOADS.isOnAt(host.formatLevel())
            && state.views().position().totals().digest() != 0;
    unknownAt = mayHaveAny ? 0 : -1;
  }

  /** Must see every effect that is decided. */
  void onDecided(Effect effect, Draft draft) {
    byte[] after = effect.after();
    if (effect.key().kind() != RowKind.PART_REMOVAL) {
      return;
    } else if (after == null) {
      due.remove(effect.key());
    } else if (effect.before() == null && PartRows.Removal.isWithheld(after)) {
      withheld.onWithheld();
    } else if (due.size() < MAX_KNOWN) {
      due.add(effect.key());
    } else {
      unknownAt = draft.number();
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
    } else if (unknownAt >= 0
        && !isSearching
        && state.views().position().totals().payloads() >= unknownAt) {
      unknownAt = -1;
      isSearching = true;
      host.runScan(this::search);
    }
  }

  /** On a reading thread. */
  private void search() {
    List<RowKey> found = new ArrayList<>();
    boolean hasWithheld = false;
    try (NamespaceView view = state.views().acquire()) {
      if (view == null) {
        return;
      }
      try (StoreCursor rows =
          view.rows().cursor(RowKind.PART_REMOVAL.first(), RowKind.PART_REMOVAL.end())) {
        while (found.size() < MAX_KNOWN && rows.next()) {
          if (HolderSearch.isWithheld(rows)) {
            hasWithheld = true;
          } else {
            found.add(new RowKey(rows.copyKey()));
          }
        }
      }
    }
    if (hasWithheld) {
      host.runOnPipeline(withheld::onWithheld);
    }
    host.runOnPipeline(
        () -> {
          due.addAll(found);
          unknownAt = found.size() == MAX_KNOWN ? Math.max(0, unknownAt) : unknownAt;
          isSearching = false;
        });
  }

  private void submit(RowKey removal) {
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
    byte[] stored = txn.get(row);
    if (stored != null) {
      PartRows.Removal removal = PartRows.Removal.decode(stored);
      long id = UploadRows.idOf(row.bytes());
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
      if (parts.size() < PARTS_PER_STEP || number == Limits.PARTS) {
        txn.delete(row);
      } else {
        txn.put(row, new PartRows.Removal(number + 1, removal.kept()).encode());
      }
    }
    return new Outcome(ErrorCode.OK, 0, 0);
  }
}
