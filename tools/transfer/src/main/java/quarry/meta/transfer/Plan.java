package quarry.meta.transfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Tombstone;

/**
 * The writes for some keys of any bucket. A key that has one record goes by its {@link Settlement},
 * and one with versions by its {@link KeyHistory}. Both recognise what is stored by {@link
 * SameObject}, and change nothing against a {@link Veto}. Each write is conditional on the bucket's
 * {@link Admission}, and on exactly the record and tombstone that it was planned against.
 */
final class Plan extends PlannedWrites {
  private static final String FREES_BLOB =
      "the row has no data, and would take a counted blob from its record; if that is right, add"
          + " --blobs-kept";

  private static final String MAY_BE_RENAMED =
      "the delete marker would free a counted blob, which a rename may have given to a row that has"
          + " no location; give each row its location, or add --blobs-kept";

  private static final String NO_IDS =
      "the rows belong beneath a stored version, where too few ids are sure to be unused";

  private final Admission admission;
  private final ImportOptions options;
  private final boolean blobsKept;
  private final long listedMs;
  private final LongSupplier highestId;

  /** Takes {@link Settlement.Evidence#listedMs}, and the ceiling for {@link VersionNumbers}. */
  Plan(
      Admission admission,
      ImportOptions options,
      boolean blobsKept,
      long listedMs,
      LongSupplier highestId,
      List<StoredKeys.Key> keys) {
    this.admission = admission;
    this.options = options;
    this.blobsKept = blobsKept;
    this.listedMs = listedMs;
    this.highestId = highestId;
    for (StoredKeys.Key key : keys) {
      Present object = key.object();
      if (admission.isVersioned()) {
        settleVersions(key);
      } else if (key.rows().needsVersions()) {
        List<Row> rows = key.rows().counted();
        settled.unsettled(rows.getFirst().place(), "the bucket keeps no versions", rows.size());
      } else if (object == null) {
        settleFree(key);
      } else {
        settleStored(key, object);
      }
    }
  }

  private void settleStored(StoredKeys.Key key, Present object) {
    Settlement settlement = settle(object, key);
    Settlement.Winner winner = settlement.winner();
    if (winner == null) {
      leave(settlement);
      return;
    }
    KeyState stored = object.state();
    KeyState state = winner.state();
    Place place = winner.row().place();
    String ofWriter = Veto.ofWriter(object);
    boolean holdsBlobs = admission.countsBlobs() && stored.hasBlobs() && !blobsKept;
    if (options.overwrite() ? state.isStoredAs(stored) : state.equals(stored)) {
      leave(settlement).unchanged();
    } else if (admission.refusal() != null) {
      leave(settlement).unsettledAlike(place, admission.refusal());
    } else if (ofWriter != null) {
      leave(settlement).unsettled(place, ofWriter);
    } else if (state.deleted() && holdsBlobs && admission.omitsData()) {
      leave(settlement).unsettledAlike(place, MAY_BE_RENAMED);
    } else if (state.deleted()) {
      add(key, settlement, delete(state, key).ifVersion(key.version())).stored(state);
    } else if (holdsBlobs && !state.hasData()) {
      leave(settlement).unsettledAlike(place, FREES_BLOB);
    } else if (wouldInheritParts(state, stored.record())) {
      addWrites(key.rows(), List.of(delete(stored, key).ifVersion(key.version())));
      unfinished.add(key.rows());
    } else {
      add(key, settlement, put(winner, key).ifVersion(key.version())).stored(state);
    }
  }

  /** The leader would take such a put for a change of metadata, so the old object must go first. */
  private static boolean wouldInheritParts(KeyState state, ObjectRecord stored) {
    return stored.getPartCount() > 0
        && !state.hasData()
        && state.record().getSize() == stored.getSize()
        && state.record().getEtag().equals(stored.getEtag());
  }

  private void settleFree(StoredKeys.Key key) {
    Tombstone tombstone = key.tombstone();
    Settlement settlement = settle(null, key);
    Settlement.Winner winner = settlement.winner();
    // Rows that end in a delete marker bring nothing back, whatever is known of deletes.
    if (admission.heeds(tombstone) && (winner == null || !winner.state().deleted())) {
      // Times cannot overrule a client's delete of a key that the user means to have back.
      String ofDelete = winner == null ? null : vetoOf(key).ofDelete(winner.row());
      if (winner != null
          && ofDelete != null
          && (options.overwrite() || options.revive() || winner.row().isOwn())) {
        leave(settlement).unsettled(winner.row().place(), ofDelete);
        return;
      }
      settlement = settle(Present.ofTombstone(tombstone), key);
      winner = settlement.winner();
    }
    if (winner == null) {
      leave(settlement);
    } else if (admission.refusal() != null && winner.state().deleted()) {
      leave(settlement).unchanged();
    } else if (admission.refusal() != null) {
      leave(settlement).unsettledAlike(winner.row().place(), admission.refusal());
    } else if (winner.state().deleted()) {
      // Its tombstone keeps out the rows of an older file that is imported later.
      add(key, settlement, delete(winner.state(), key).ifAbsent()).unchanged();
    } else {
      add(key, settlement, put(winner, key).ifAbsent()).stored(winner.state());
    }
  }

  private Settlement settle(@Nullable Present stored, StoredKeys.Key key) {
    return Settlement.of(stored, key.rows(), vetoOf(key), options.overwrite());
  }

  private Veto vetoOf(StoredKeys.Key key) {
    return new Veto(admission, options, listedMs, key);
  }

  /** Only adds versions, and all of a key's missing rows or none. */
  private void settleVersions(StoredKeys.Key key) {
    List<Row> rows = key.rows().counted();
    KeyHistory history = new KeyHistory(key.rows(), key.versions());
    String refusal = admission.refusal();
    if (history.problem == null && history.gaps.isEmpty()) {
      countKept(settled, rows.size(), history);
      return;
    } else if (refusal != null) {
      rows.forEach(row -> settled.unsettledAlike(row.place(), refusal));
      return;
    }
    String problem = history.problem != null ? history.problem : vetoOf(key).of(history);
    NavigableMap<Long, Row> numbered =
        problem != null
            ? null
            : VersionNumbers.of(history, admission.tracking(), key.tombstone(), highestId);
    if (numbered == null) {
      settled.unsettled(rows.getFirst().place(), problem != null ? problem : NO_IDS, rows.size());
    } else {
      addVersions(key, numbered);
      countKept(ifStored, rows.size() - numbered.size(), history);
    }
  }

  private static void countKept(ImportCounts counts, int rows, KeyHistory history) {
    counts.superseded(history.superseded);
    for (int i = history.superseded; i < rows; i++) {
      counts.unchanged();
    }
  }

  /** The newest row goes first, so no reader ever finds an old version as the key's object. */
  private void addVersions(StoredKeys.Key key, NavigableMap<Long, Row> numbered) {
    List<PutOp> puts = new ArrayList<>();
    numbered
        .descendingMap()
        .forEach(
            (rank, row) -> {
              puts.add(
                  putVersion(rank, row).ifNotDeletedSince(admission.tracking(), key.tombstone()));
              ifStored.stored(row.state());
            });
    // Once that is stored, each later write of a client outranks all these rows.
    PutOp first = puts.getFirst();
    puts.set(0, key.object() == null ? first.ifAbsent() : first.ifVersion(key.version()));
    addWrites(key.rows(), puts);
    highestRank = Math.max(highestRank, numbered.lastKey());
  }

  private static PutOp putVersion(long rank, Row row) {
    ObjectRecord.Builder record =
        row.state().record().toBuilder().setDeleteMarker(row.state().deleted());
    if (row.rank() == 0) {
      record.setVersionId(rank);
    }
    return PutOp.of(record.build())
        .modified(Instant.ofEpochMilli(record.getModifiedMs()))
        .keepingVersion();
  }

  /** Plans no write for a key, and returns where its winner counts. */
  private ImportCounts leave(Settlement settlement) {
    settled.add(settlement.others);
    return settled;
  }

  /** Plans a write for a key, and returns where its winner counts. */
  private ImportCounts add(StoredKeys.Key key, Settlement settlement, Op op) {
    addWrites(key.rows(), List.of(op));
    ifStored.add(settlement.others);
    return ifStored;
  }

  private DeleteOp delete(KeyState marker, StoredKeys.Key key) {
    return DeleteOp.of(marker.key())
        .asMarker(Instant.ofEpochMilli(marker.arrivalMs()))
        .ifNotDeletedSince(admission.tracking(), key.tombstone());
  }

  private PutOp put(Settlement.Winner winner, StoredKeys.Key key) {
    ObjectRecord.Builder record = winner.state().record().toBuilder();
    if (record.getUploadId() != 0) {
      record.clearPartList(); // Parts that are stored already are kept by their upload's id.
    }
    if (key.object() != null
        && key.object().state().record().getModifiedMs() != record.getModifiedMs()
        && !StoreHeaders.areIn(winner.row().state().record())) {
      // The same bytes were written again, perhaps with other headers than those that were kept.
      List<MetadataEntry> kept =
          record.getUserMetadataList().stream()
              .filter(Predicate.not(StoreHeaders.WHOLE::equals))
              .toList();
      record.clearUserMetadata().addAllUserMetadata(kept);
    }
    long timeMs = winner.state().dated() ? record.getModifiedMs() : winner.row().standInMs();
    PutOp put =
        winner.state().dated() || timeMs != 0
            ? PutOp.of(record.build()).modified(Instant.ofEpochMilli(timeMs))
            : PutOp.of(record.setPlacedMs(KeyState.PLACED_EARLIER).build());
    return put.ifNotDeletedSince(admission.tracking(), key.tombstone());
  }
}
