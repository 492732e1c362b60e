package quarry.meta.namespace.write.op;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.VersionRows;
import quarry.meta.namespace.write.KeyRange;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Tombstone.Removed;
import quarry.meta.protocol.wire.Versioning;

/**
 * The rows of one key's object and of its old versions. The invariant: only this class changes
 * them, so a rule about replaced or deleted records, such as those of {@link VersionRows}, holds
 * for every kind of write once it holds here. No other class of this package has the rows' keys.
 */
final class ObjectRow {
  private static final byte[] MARKER =
      Records.encode(ObjectRecord.newBuilder().setDeleteMarker(true).build(), 0, 0);

  private final ByteString bucket;
  private final ByteString key;
  private final RowKey row;

  ObjectRow(ByteString bucket, ByteString key) {
    this.bucket = bucket;
    this.key = key;
    this.row = new RowKey(Keys.object(bucket, key));
  }

  /** Declares the row for a write that may change it. Its lock also covers the old versions. */
  void declare(ReadSet reads) {
    reads.exclusive(row);
  }

  void declareShared(ReadSet reads) {
    reads.shared(row);
  }

  /** Returns the stored record, or null if the key has no object. */
  byte @Nullable [] get(Transaction txn) {
    return txn.get(row);
  }

  /** The same for a version, which may be a delete marker, or with no id for the current object. */
  byte @Nullable [] get(Transaction txn, @Nullable Long versionId) {
    if (versionId == null) {
      return get(txn);
    }
    VersionRows.Found found = find(txn, versionId);
    return found == null ? null : found.record();
  }

  /**
   * The same, for a write that cannot use a marker, and that names a version only if it must exist.
   */
  byte @Nullable [] getObject(Transaction txn, @Nullable Long versionId) throws WriteRefusal {
    byte[] record = get(txn, versionId);
    if (versionId != null && record == null) {
      throw new WriteRefusal(
          ErrorCode.NO_SUCH_KEY, Cause.NO_SUCH_VERSION, "the key has no such version");
    } else if (record != null && versionId != null && Records.isMarker(record)) {
      throw new WriteRefusal(
          ErrorCode.NO_SUCH_KEY, Cause.DELETE_MARKER, "the version is a delete marker");
    }
    return record;
  }

  Versioning versioning(Transaction txn) {
    return txn.versioning(row);
  }

  boolean isSameAs(ObjectRow other) {
    return row.equals(other.row);
  }

  int keyBytes() {
    return row.bytes().length;
  }

  /** Reads what {@link #put}, {@link #delete} and {@link #moveFrom} need. */
  void readToReplace(Transaction txn) {
    if (versioning(txn) == Versioning.VERSIONING_SUSPENDED) {
      find(txn, VersionIds.NULL);
    }
  }

  /** Stores a new object. Its id, if it gets one, is its record's version. */
  void put(Transaction txn, byte[] record) {
    txn.put(row, displace(txn, record));
  }

  /** Stores another record of a version that is there, or with no id of the current object. */
  void amend(Transaction txn, @Nullable Long versionId, byte[] record) {
    txn.put(versionId == null ? row : requireNonNull(find(txn, versionId)).row(), record);
  }

  /**
   * Deletes the current object. In a versioned bucket, that leaves a marker with this version and
   * time.
   */
  void delete(Transaction txn, long version, long timeMs) {
    mark(txn, version, timeMs);
    txn.delete(row);
  }

  /** What {@link #delete} would remove for good, or {@link #moveFrom} from its source. */
  Removed removedByDelete(Transaction txn) {
    Versioning versioning = versioning(txn);
    if (versioning == Versioning.UNVERSIONED) {
      return Removed.OBJECTS;
    }
    return versioning == Versioning.VERSIONING_ENABLED || find(txn, VersionIds.NULL) == null
        ? Removed.NOTHING
        : removedWith(txn, List.of(VersionIds.NULL));
  }

  /** The same for {@link #removeVersions}. A missing version may be an object in a file. */
  Removed removedWith(Transaction txn, List<Long> ids) {
    return ids.stream()
            .map(id -> get(txn, id))
            .allMatch(old -> old != null && Records.isMarker(old))
        ? Removed.ONLY_MARKERS
        : Removed.OBJECTS;
  }

  /** Deletes the source's object, which must exist, and stores it here with this record. */
  void moveFrom(Transaction txn, ObjectRow source, byte[] record) {
    if (!isSameAs(source)) {
      source.mark(txn, Records.version(record), txn.timeMs());
    }
    txn.move(source.row, row, displace(txn, record));
  }

  /**
   * Reads what {@link #removeVersions} needs, and returns the old version that would become
   * current.
   */
  VersionRows.@Nullable Found readToRemove(Transaction txn, List<Long> ids) {
    txn.readTogether(ids, id -> find(txn, id));
    byte[] current = get(txn);
    boolean mayUncover =
        current != null
            ? ids.contains(Records.versionId(current))
            : ids.stream()
                .map(id -> get(txn, id))
                .anyMatch(old -> old != null && Records.isMarker(old));
    if (!mayUncover || versioning(txn) == Versioning.UNVERSIONED) {
      return null;
    }
    // Starting at the current object passes over no row that earlier removals have deleted.
    long from = current == null ? Long.MAX_VALUE : rank(current);
    Set<Long> removed = Set.copyOf(ids);
    return txn.range(oldRowsFrom(from), ids.size() + 1).entrySet().stream()
        .filter(old -> !removed.contains(Records.versionId(old.getValue())))
        .findFirst()
        .filter(old -> !Records.isMarker(old.getValue()))
        .map(old -> find(txn, Records.versionId(old.getValue())))
        .orElse(null);
  }

  /**
   * Removes for good those of the versions that exist. An object that this uncovers gets the
   * write's version.
   */
  void removeVersions(Transaction txn, List<Long> ids, long version) {
    VersionRows.Found uncovered = readToRemove(txn, ids);
    boolean removesCurrent = false;
    for (long id : ids) {
      VersionRows.Found found = find(txn, id);
      if (found != null && found.row().equals(row)) {
        removesCurrent = true;
      } else if (found != null) {
        removeOld(txn, found);
      }
    }
    if (uncovered != null) {
      removeOld(txn, uncovered);
      txn.put(
          row,
          Records.restamp(uncovered.record(), version, Records.modifiedMs(uncovered.record())));
    } else if (removesCurrent) {
      txn.delete(row);
    }
  }

  /**
   * Reads what {@link #insertVersion} needs, and returns whether the key has room for that version.
   */
  boolean readToInsert(Transaction txn, byte[] record) {
    byte[] current = get(txn);
    if (current == null) {
      newestOldRank(txn);
    }
    return txn.get(VersionRows.key(bucket, key, rank(record))) == null
        && (current == null || rank(current) != rank(record))
        && find(txn, Records.versionId(record)) == null;
  }

  /** Stores an import's version or marker at its own rank, which must be free. */
  void insertVersion(Transaction txn, byte[] record) {
    byte[] current = get(txn);
    if (rank(record) < (current == null ? newestOldRank(txn) : rank(current))) {
      addOld(txn, record);
      return;
    } else if (current != null) {
      addOld(txn, current);
    }
    if (Records.isMarker(record)) {
      addOld(txn, record);
      txn.delete(row);
    } else {
      txn.put(row, record);
    }
  }

  /**
   * Keeps what a new version would replace, if the bucket asks for that. Returns the new record
   * with its id.
   */
  private byte[] displace(Transaction txn, byte[] record) {
    Versioning versioning = versioning(txn);
    boolean isEnabled = versioning == Versioning.VERSIONING_ENABLED;
    if (versioning != Versioning.UNVERSIONED) {
      VersionRows.Found replaced = isEnabled ? null : find(txn, VersionIds.NULL);
      if (replaced != null && !replaced.row().equals(row)) {
        removeOld(txn, replaced);
      }
      byte[] current = get(txn);
      if (current != null && (isEnabled || Records.versionId(current) != VersionIds.NULL)) {
        addOld(txn, current);
      }
    }
    return Records.withVersionId(record, isEnabled ? Records.version(record) : VersionIds.NULL, 0);
  }

  private void mark(Transaction txn, long version, long timeMs) {
    if (versioning(txn) != Versioning.UNVERSIONED) {
      addOld(txn, displace(txn, Records.restamp(MARKER, version, timeMs)));
    }
  }

  /** The invariants say that both rows are absent, so an overwrite takes no further read. */
  private void addOld(Transaction txn, byte[] record) {
    long rank = rank(record);
    boolean isNull = Records.versionId(record) == VersionIds.NULL;
    if (isNull) {
      txn.insert(VersionRows.nullKey(bucket, key), VersionRows.encodeRank(rank));
    }
    // A null version keeps its rank from now on, although its version may change.
    txn.insert(
        VersionRows.key(bucket, key, rank),
        isNull ? Records.withVersionId(record, VersionIds.NULL, rank) : record);
  }

  private void removeOld(Transaction txn, VersionRows.Found old) {
    if (Records.versionId(old.record()) == VersionIds.NULL) {
      txn.delete(VersionRows.nullKey(bucket, key));
    }
    txn.delete(old.row());
  }

  private long newestOldRank(Transaction txn) {
    NavigableMap<RowKey, byte[]> first = txn.range(oldRowsFrom(Long.MAX_VALUE), 1);
    return first.isEmpty() ? 0 : rank(first.firstEntry().getValue());
  }

  private KeyRange oldRowsFrom(long rank) {
    return new KeyRange(VersionRows.key(bucket, key, rank), VersionRows.end(bucket, key));
  }

  private VersionRows.@Nullable Found find(Transaction txn, long id) {
    return VersionRows.find(bucket, key, id, txn::get);
  }

  private static long rank(byte[] record) {
    return Records.rank(record, record.length);
  }
}
