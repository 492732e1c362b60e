package quarry.meta.transfer;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.PutOp;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A {@link Plan} for a bucket that keeps versions, which carries out each {@link KeyHistory}. A
 * key's newest row goes first, so no reader ever finds an old version as its object.
 */
final class VersionPlan extends PlannedWrites {
  private final Admission admission;

  /** Takes each key's stored versions, which were read after its object. */
  VersionPlan(Admission admission, List<StoredKeys.Key> keys, List<List<ObjectRecord>> versions) {
    this.admission = admission;
    for (int i = 0; i < keys.size(); i++) {
      plan(keys.get(i), versions.get(i));
    }
  }

  private void plan(StoredKeys.Key key, List<ObjectRecord> stored) {
    List<Row> rows = key.rows().rows();
    KeyHistory history = new KeyHistory(key.rows(), stored);
    String problem = history.problem != null ? history.problem : objection(key, history, stored);
    if (history.isSuperseded()) {
      settled.superseded(rows.size());
    } else if (problem != null) {
      settled.unsettled(rows.getFirst().place(), problem, rows.size());
    } else if (history.missing.isEmpty()) {
      rows.forEach(_ -> settled.unchanged());
    } else if (admission.refusal() != null) {
      String refusal = admission.refusal();
      rows.forEach(row -> settled.unsettledAlike(row.place(), refusal));
    } else {
      add(key, history);
    }
  }

  private @Nullable String objection(
      StoredKeys.Key key, KeyHistory history, List<ObjectRecord> stored) {
    if (history.missing.isEmpty() || admission.refusal() != null) {
      return null;
    } else if (admission.heeds(key.tombstone())) {
      // It may have removed one of these very versions, and so freed its data.
      return DELETED_BY_CLIENT;
    }
    boolean becomesLatest =
        stored.isEmpty() || history.missing.lastKey() > VersionIds.rank(stored.getFirst());
    return becomesLatest && key.isClients() ? WRITTEN_BY_CLIENT : null;
  }

  private void add(StoredKeys.Key key, KeyHistory history) {
    List<PutOp> puts = new ArrayList<>();
    history
        .missing
        .descendingMap()
        .forEach(
            (rank, row) -> {
              puts.add(put(rank, row).ifNotDeletedSince(admission.tracking(), key.tombstone()));
              ifStored.stored(row.state());
            });
    // Once that is stored, each later write of a client outranks all these rows.
    PutOp first = puts.getFirst();
    puts.set(0, key.object() == null ? first.ifAbsent() : first.ifVersion(key.version()));
    addWrites(key.rows(), puts);
    highestRank = Math.max(highestRank, history.missing.lastKey());
    for (int i = puts.size(); i < key.rows().rows().size(); i++) {
      ifStored.unchanged();
    }
  }

  private static PutOp put(long rank, Row row) {
    ObjectRecord.Builder record =
        row.state().record().toBuilder().setDeleteMarker(row.state().deleted());
    if (KeyHistory.ownRank(row) == 0) {
      record.setVersionId(rank);
    }
    return PutOp.of(record.build())
        .modified(Instant.ofEpochMilli(record.getModifiedMs()))
        .keepingVersion();
  }
}
