package quarry.meta.transfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * One attempt at a batch of rows. Without {@code --overwrite}, each write is conditional on exactly
 * the record that it was planned against, so none can undo a write made since.
 */
final class Plan {
  private static final String UPGRADE = "; run 'quarry-meta upgrade' first";

  final List<Op> ops = new ArrayList<>();

  /** The rows behind {@link #ops}. */
  final List<Chunk.Entry> pending = new ArrayList<>();

  /** The rows that need no write. They are done with, whatever becomes of the others. */
  final ImportCounts settled = new ImportCounts();

  /** Counts once the writes have succeeded. */
  final ImportCounts ifStored = new ImportCounts();

  /** The first format level has neither {@code ifVersion} nor content types. */
  private final boolean firstLevel;

  private Plan(boolean firstLevel) {
    this.firstLevel = firstLevel;
  }

  /** Plans to store each row as it is, or else only where its key is free. */
  static Plan unseen(List<Chunk.Entry> rows, boolean overwrite, boolean firstLevel) {
    Plan plan = new Plan(firstLevel);
    for (Chunk.Entry row : rows) {
      KeyState state = row.state();
      plan.add(
          row,
          state,
          state.deleted()
              ? DeleteOp.of(state.key())
              : overwrite ? put(state) : put(state).ifAbsent());
    }
    return plan;
  }

  /** Plans each row against what a stat of its key gave. */
  static Plan against(
      List<Chunk.Entry> rows, List<Optional<ObjectInfo>> found, boolean firstLevel) {
    Plan plan = new Plan(firstLevel);
    for (int i = 0; i < rows.size(); i++) {
      Chunk.Entry row = rows.get(i);
      if (found.get(i).isPresent()) {
        plan.replace(row.asFound(), found.get(i).get().record());
      } else if (row.state().deleted()) {
        plan.settled.unchanged();
      } else if (row.found()) {
        plan.settled.superseded(); // By a delete, made while the import ran.
      } else {
        plan.add(row, row.state(), put(row.state()).ifAbsent());
      }
    }
    return plan;
  }

  private void replace(Chunk.Entry row, ObjectRecord present) {
    KeyState stored = KeyState.stored(row.state().record().getKey(), present);
    switch (RowOutcome.of(row.state(), stored)) {
      case RowOutcome.Unchanged _ -> settled.unchanged();
      case RowOutcome.Superseded _ -> settled.superseded();
      case RowOutcome.Unsettled(String reason) -> settled.unsettled(row.place(), reason);
      case RowOutcome.Store _ when firstLevel ->
          settled.unsettled(
              row.place(), "at format level 1, a change could undo another write" + UPGRADE);
      case RowOutcome.Store(KeyState state) ->
          add(
              row,
              state,
              state.deleted()
                  ? DeleteOp.of(state.key()).ifVersion(present.getVersion())
                  : put(state).ifVersion(present.getVersion()));
    }
  }

  private void add(Chunk.Entry row, KeyState state, Op op) {
    if (firstLevel && !state.record().getContentType().isEmpty()) {
      settled.unsettled(row.place(), "format level 1 cannot hold a content type" + UPGRADE);
    } else {
      ops.add(op);
      pending.add(row);
      ifStored.stored(state);
    }
  }

  private static PutOp put(KeyState state) {
    PutOp put = PutOp.of(state.record());
    return state.dated() ? put.modified(Instant.ofEpochMilli(state.record().getModifiedMs())) : put;
  }
}
