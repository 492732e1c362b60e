package quarry.meta.transfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Tombstone;

/**
 * One attempt at a batch of keys: the writes that carry out their {@link Settlement}s. Each is
 * conditional on exactly the record or tombstone that it was planned against, so none can undo a
 * write made since.
 */
final class Plan {
  private static final String DELETED_MEANWHILE =
      "the key may have been deleted while the import ran; import the file again to find out";

  private static final String REMOVED_MEANWHILE =
      "the bucket may have been removed while the import ran; import the file again to find out";

  private static final String CHANGED_BETWEEN_RUNS =
      "a client may have changed the key since the interrupted run; if the row is still right, and"
          + " its data still there, import the file again once this run has ended";

  private static final String FREES_BLOB =
      "the row would take a counted blob from its record, and so announce it as free; if that is"
          + " right, add --blobs-kept";

  /** What becomes of a write that takes a blob from a record. */
  enum Drops {
    MADE,
    HELD_BACK,
    REFUSED
  }

  /** The keys that are to be planned again once the import's other writes are made. */
  final List<HeldBack.Change> heldBack = new ArrayList<>();

  final List<Op> ops = new ArrayList<>();

  /** The keys behind {@link #ops}. */
  final List<KeyRows> pending = new ArrayList<>();

  /** Those of them that need a second write, and are planned again after this one. */
  final List<KeyRows> unfinished = new ArrayList<>();

  /** The rows that take free keys. */
  final List<Row> takers = new ArrayList<>();

  /** The rows of keys that need no write. They are done with, whatever becomes of the others. */
  final ImportCounts settled = new ImportCounts();

  /** Counts once the writes have succeeded. */
  final ImportCounts ifStored = new ImportCounts();

  private final String bucket;
  private final DeletedKeys deletes;
  private final DeleteTracking tracking;
  private final boolean overwrite;
  private EarlierRun earlier = EarlierRun.NONE;

  Plan(String bucket, DeletedKeys deletes, DeleteTracking tracking, boolean overwrite) {
    this.bucket = bucket;
    this.deletes = deletes;
    this.tracking = tracking;
    this.overwrite = overwrite;
  }

  /** Keeps the keys that an earlier run has finished as they are. */
  Plan after(EarlierRun earlier) {
    this.earlier = earlier;
    return this;
  }

  /**
   * Plans as if every key were free and had no unknown tombstone. Only the writes can show that, so
   * all keys need one.
   */
  Plan unseen(List<KeyRows> keys) {
    keys.forEach(key -> settleFree(key, deletes.watch.tombstoneOf(bucket, key), 0));
    return this;
  }

  /** Plans each key against what was read of it. */
  Plan against(List<StoredKeys.Key> keys, Drops drops) {
    for (StoredKeys.Key key : keys) {
      Present object = key.object();
      if (object != null) {
        settleStored(key, object, drops);
      } else if (key.rows().found() && !overwrite && !key.tombstone().getMarker()) {
        settled.superseded(key.rows().rows().size()); // A client has deleted it meanwhile.
      } else {
        settleFree(key.rows(), key.tombstone(), key.listedMs());
      }
    }
    return this;
  }

  private void settleStored(StoredKeys.Key key, Present object, Drops drops) {
    KeyState stored = object.state();
    Settlement settlement = settle(object, key.rows(), key.version(), key.listedMs());
    Settlement.Winner winner = settlement.winner();
    if (winner == null) {
      leave(settlement);
      return;
    }
    KeyState state = winner.state();
    boolean dropsBlobs = stored.hasBlobs() && !state.hasBlobsOf(stored);
    boolean isFinished = earlier.finished(bucket, key.rows(), key.version());
    if (overwrite ? isFinished && state.isStoredAs(stored) : state.equals(stored)) {
      leave(settlement).unchanged();
    } else if (isFinished) {
      leave(settlement).unsettledAlike(winner.row().place(), CHANGED_BETWEEN_RUNS);
    } else if (dropsBlobs && drops == Drops.REFUSED) {
      leave(settlement).unsettledAlike(winner.row().place(), FREES_BLOB);
    } else if (dropsBlobs && drops == Drops.HELD_BACK) {
      heldBack.add(HeldBack.Change.of(bucket, key.rows(), key.version(), stored, state));
    } else if (state.deleted()) {
      add(key.rows(), settlement, delete(state).ifVersion(key.version())).stored(state);
    } else if (!wouldInheritParts(state, stored.record())) {
      PutOp put = put(winner).ifVersion(key.version());
      // A client's record that gets another class stays the client's.
      boolean earnsReceipt = isMigrating() && (overwrite || !key.isClients());
      put = earnsReceipt ? put.ifNotDeletedSince(tracking, key.tombstone()) : put;
      add(key.rows(), settlement, put).stored(state);
    } else if (deletes.foreign.admit(bucket, winner.row(), tracking, settled)) {
      ops.add(delete(stored).ifVersion(key.version()));
      pending.add(key.rows());
      unfinished.add(new KeyRows(key.rows().rows(), false));
    } else {
      leave(settlement);
    }
  }

  /** The leader would take such a put for a change of metadata, so the old object must go first. */
  private static boolean wouldInheritParts(KeyState state, ObjectRecord stored) {
    return stored.getPartCount() > 0
        && !state.hasData()
        && state.record().getSize() == stored.getSize()
        && state.record().getEtag().equals(stored.getEtag());
  }

  private void settleFree(KeyRows key, Tombstone tombstone, long listedMs) {
    Settlement settlement = settle(null, key, 0, listedMs);
    Settlement.Winner winner = settlement.winner();
    // Rows that end in a delete marker bring nothing back, whatever is known of deletes.
    if (winner == null || !winner.state().deleted()) {
      settlement = afterDeletes(settlement, key, tombstone, listedMs);
      winner = settlement.winner();
    }
    if (winner == null) {
      leave(settlement);
    } else if (deletes.needsWatch(winner.row())
        && !deletes.watch.isAsNoted(bucket, key, tracking, tombstone)) {
      leave(settlement).unsettled(winner.row().place(), DELETED_MEANWHILE);
    } else if (deletes.needsSameBucket(winner.row())
        && !deletes.watch.isAsPrepared(bucket, tracking)) {
      leave(settlement).unsettledAlike(winner.row().place(), REMOVED_MEANWHILE);
    } else if (!winner.state().deleted() && deletes.vetoOfFreeKeys != null) {
      leave(settlement).unsettledAlike(winner.row().place(), deletes.vetoOfFreeKeys);
    } else if (!winner.state().deleted()
        && deletes.revives
        && earlier.forbidsReviving(bucket, key, winner.state())) {
      leave(settlement).unsettledAlike(winner.row().place(), CHANGED_BETWEEN_RUNS);
    } else if (!winner.state().deleted()) {
      takers.add(winner.row());
      PutOp put = put(winner).ifAbsent();
      boolean isGuarded =
          isMigrating()
              || deletes.needsWatch(winner.row())
              || deletes.needsSameBucket(winner.row())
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

  /** Settles a free key again, over its tombstone, without the rows that may have been deleted. */
  private Settlement afterDeletes(
      Settlement ofAll, KeyRows key, Tombstone tombstone, long listedMs) {
    ImportCounts leftOut = new ImportCounts();
    List<Row> rows = new ArrayList<>(key.rows());
    rows.removeIf(row -> !deletes.foreign.admit(bucket, row, tracking, leftOut));
    Present deleted = Present.ofTombstone(tombstone, tracking);
    if (deleted == null && rows.size() == key.rows().size()) {
      return ofAll;
    }
    boolean heedsIt = rows.stream().anyMatch(deletes.foreign::govern);
    Settlement ofRest = settle(heedsIt ? deleted : null, new KeyRows(rows, false), 0, listedMs);
    ofRest.others.add(leftOut);
    return ofRest;
  }

  /** Takes the version of the key's record, or 0 if it has none. */
  private Settlement settle(@Nullable Present stored, KeyRows key, long version, long listedMs) {
    Settlement.Evidence evidence =
        new Settlement.Evidence() {
          @Override
          public @Nullable String veto(Row row) {
            return deletes.exports.veto(bucket, row, version != 0 && !overwrite);
          }

          @Override
          public boolean isEarlier(Row row) {
            return deletes.exports.include(row);
          }

          @Override
          public boolean isLater(Row row) {
            return deletes.foreign.isFromAfter(row, version, tracking);
          }

          @Override
          public boolean isVouchedFor() {
            return deletes.foreign.areVouchedFor();
          }

          @Override
          public long listedMs() {
            return listedMs;
          }
        };
    return Settlement.of(stored, key, evidence, overwrite);
  }

  private boolean isMigrating() {
    return tracking.getState() == DeleteTracking.State.MIGRATING;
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
    return deletes.areTracked ? delete.asMarker(Instant.ofEpochMilli(marker.arrivalMs())) : delete;
  }

  private PutOp put(Settlement.Winner winner) {
    ObjectRecord.Builder record = winner.state().record().toBuilder();
    if (record.getUploadId() != 0) {
      record.clearPartList(); // Parts that are stored already are kept by their upload's id.
    }
    long timeMs = winner.state().dated() ? record.getModifiedMs() : winner.row().standInMs();
    if (winner.state().dated() || timeMs != 0) {
      return PutOp.of(record.build()).modified(Instant.ofEpochMilli(timeMs));
    } else if (deletes.areTracked) {
      record.setPlacedMs(KeyState.PLACED_EARLIER);
    }
    return PutOp.of(record.build());
  }
}
