package quarry.meta.transfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Tombstone;

/**
 * One attempt at a batch of keys. Without {@code --overwrite}, each write is conditional on exactly
 * the record or tombstone that it was planned against, so none can undo a write made since.
 */
final class Plan {
  private static final String OTHER_CLASS =
      "the row gives the same object another class, and no time shows which class is the later; if"
          + " the file is newer than the record, add --reclassify";

  private static final String DELETED_MEANWHILE =
      "the key may have been deleted while the import ran; import the file again to find out";

  final List<Op> ops = new ArrayList<>();

  /** The keys behind {@link #ops}. */
  final List<KeyRows> pending = new ArrayList<>();

  /** The rows of keys that need no write. They are done with, whatever becomes of the others. */
  final ImportCounts settled = new ImportCounts();

  /** Counts once the writes have succeeded. */
  final ImportCounts ifStored = new ImportCounts();

  private final String bucket;
  private final DeletedKeys deletes;
  private final DeleteTracking tracking;
  private final Settlement.Veto veto;

  Plan(String bucket, DeletedKeys deletes, DeleteTracking tracking) {
    this.bucket = bucket;
    this.deletes = deletes;
    this.tracking = tracking;
    this.veto = (row, keyIsStored) -> deletes.exports.veto(bucket, row, keyIsStored);
  }

  /** Plans to give each key its newest row, with no condition. */
  Plan overwriting(List<KeyRows> keys) {
    for (KeyRows key : keys) {
      Settlement settlement = Settlement.overwriting(key, veto);
      Settlement.Winner winner = settlement.winner();
      if (winner == null) {
        settled.add(settlement.others);
      } else {
        KeyState state = winner.state();
        add(key, settlement, state.deleted() ? delete(state) : put(state)).stored(state);
      }
    }
    return this;
  }

  /**
   * Plans as if every key were free and had no unknown tombstone. Only the writes can show that, so
   * all keys need one.
   */
  Plan unseen(List<KeyRows> keys) {
    keys.forEach(key -> settleFree(key, deletes.watch.tombstoneOf(bucket, key)));
    return this;
  }

  /** Plans each key against what a stat of it gave, and its tombstone if those were read. */
  Plan against(List<KeyRows> keys, List<Optional<ObjectInfo>> found, List<Tombstone> tombstones) {
    for (int i = 0; i < keys.size(); i++) {
      KeyRows key = keys.get(i);
      Tombstone tombstone =
          tombstones.isEmpty() ? Tombstone.getDefaultInstance() : tombstones.get(i);
      if (found.get(i).isPresent()) {
        settleStored(key.asFound(), found.get(i).get().record());
      } else if (key.found()) {
        settled.superseded(key.rows().size()); // By a delete, made while the import ran.
      } else {
        settleFree(key, tombstone);
      }
    }
    return this;
  }

  private void settleStored(KeyRows key, ObjectRecord present) {
    KeyState stored = KeyState.stored(key.key(), present);
    Settlement settlement = Settlement.over(stored, key, veto);
    Settlement.Winner winner = settlement.winner();
    if (winner == null) {
      leave(settlement);
      return;
    }
    KeyState state = winner.state();
    if (state.equals(stored)) {
      leave(settlement).unchanged();
    } else if (RowOutcome.isOfSameObject(state, stored)
        && !state.record().getAttributes().equals(present.getAttributes())) {
      // A patch keeps the time, so it may have removed them after even a newer row.
      leave(settlement).unsettled(winner.row().place(), RowOutcome.OTHER_ATTRIBUTES);
    } else if (state.deleted()) {
      add(key, settlement, delete(state).ifVersion(present.getVersion())).stored(state);
    } else if (RowOutcome.Age.of(state.onArrival(), stored.onArrival()) == RowOutcome.Age.NEWER
        || deletes.foreign.mayReclassify(winner.row(), present, tracking)) {
      add(key, settlement, put(state).ifVersion(present.getVersion())).stored(state);
    } else {
      leave(settlement).unsettled(winner.row().place(), OTHER_CLASS);
    }
  }

  private void settleFree(KeyRows key, Tombstone tombstone) {
    Settlement settlement = Settlement.over(null, key, veto);
    Settlement.Winner winner = settlement.winner();
    // Rows that end in a delete marker bring nothing back, whatever is known of deletes.
    if (winner != null && !winner.state().deleted()) {
      settlement = withoutDeletedRows(settlement, key, tombstone);
      winner = settlement.winner();
    }
    if (winner == null) {
      leave(settlement);
    } else if (deletes.needsWatch(winner.row())
        && !deletes.watch.isAsNoted(bucket, key, tracking, tombstone)) {
      leave(settlement).unsettled(winner.row().place(), DELETED_MEANWHILE);
    } else if (!winner.state().deleted() && deletes.vetoOfFreeKeys != null) {
      leave(settlement).unsettledAlike(winner.row().place(), deletes.vetoOfFreeKeys);
    } else if (!winner.state().deleted()) {
      PutOp put = put(winner.state()).ifAbsent();
      boolean isGuarded =
          deletes.needsWatch(winner.row())
              || (deletes.areTracked && deletes.foreign.govern(winner.row()));
      add(key, settlement, isGuarded ? put.ifNotDeletedSince(tracking, tombstone) : put)
          .stored(winner.state());
    } else if (tracking.getState() == DeleteTracking.State.UNTRACKED) {
      leave(settlement).unchanged();
    } else {
      // Its tombstone keeps out the rows of an older file that is imported later.
      add(key, settlement, delete(winner.state()).ifAbsent()).unchanged();
    }
  }

  /** Settles a free key again if any row may have been deleted, so that the row lends no field. */
  private Settlement withoutDeletedRows(Settlement ofAll, KeyRows key, Tombstone tombstone) {
    ImportCounts leftOut = new ImportCounts();
    List<Row> rows = new ArrayList<>(key.rows());
    if (!rows.removeIf(row -> !deletes.foreign.admit(bucket, row, tracking, tombstone, leftOut))) {
      return ofAll;
    }
    Settlement ofRest = Settlement.over(null, new KeyRows(rows, false), veto);
    ofRest.others.add(leftOut);
    return ofRest;
  }

  /** Plans no write for a key, and returns where its winner counts. */
  private ImportCounts leave(Settlement settlement) {
    settled.add(settlement.others);
    return settled;
  }

  /** Plans a write for a key, and returns where its winner counts. */
  private ImportCounts add(KeyRows key, Settlement settlement, Op op) {
    ops.add(op);
    pending.add(key);
    ifStored.add(settlement.others);
    return ifStored;
  }

  private DeleteOp delete(KeyState marker) {
    DeleteOp delete = DeleteOp.of(marker.key());
    long timeMs = marker.dated() ? marker.record().getModifiedMs() : 0;
    return deletes.areTracked ? delete.asMarker(Instant.ofEpochMilli(timeMs)) : delete;
  }

  private static PutOp put(KeyState state) {
    PutOp put = PutOp.of(state.record());
    return state.dated() ? put.modified(Instant.ofEpochMilli(state.record().getModifiedMs())) : put;
  }
}
