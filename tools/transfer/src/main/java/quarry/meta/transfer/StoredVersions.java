package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.VersionListPage;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ObjectRecord;

/** Reads the versions of an import's keys. Blocks. Thread-safe. */
final class StoredVersions {
  /** Few enough that keys which lie far apart cost little, and enough to span close ones. */
  private static final int PAGE_VERSIONS = 200;

  /** One key, and its whole records, newest first. */
  private record Listed(StoredKeys.Key key, List<ObjectRecord> records) {
    void add(ObjectRecord record) {
      KeyRows rows = key.rows();
      if (rows.spans(VersionIds.rank(record))
          || (record.getVersionId() == VersionIds.NULL
              && rows.rows().stream().anyMatch(Row::isNullVersion))) {
        records.add(record);
      }
    }
  }

  private final QuarryClient client;

  StoredVersions(QuarryClient client) {
    this.client = client;
  }

  /** Returns the keys with their versions. A key that has changed since then fails its write. */
  List<StoredKeys.Key> addTo(String bucket, StoredKeys.Found found) {
    NavigableMap<ByteString, Listed> keys =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    found.keys().forEach(key -> keys.put(key.rows().key(), new Listed(key, new ArrayList<>())));
    for (ByteString from = keys.firstKey(); from != null; ) {
      ByteString reached = readFrom(bucket, from, keys.tailMap(from, true));
      from = reached.isEmpty() ? null : keys.ceilingKey(reached);
    }
    Set<Long> imported =
        new StoredKeys(client)
            .importedVersions(
                bucket,
                keys.values().stream().flatMap(key -> key.records.stream()),
                found.tracking());
    return keys.values().stream()
        .map(key -> keyOf(bucket, key, found.tracking(), imported))
        .toList();
  }

  /** Returns a later key below which all are read, or none if the bucket has ended. */
  private ByteString readFrom(
      String bucket, ByteString from, NavigableMap<ByteString, Listed> keys) {
    keys.values().forEach(key -> key.records.clear());
    ListQuery query = ListQuery.of(bucket).fullRecords().maxKeys(PAGE_VERSIONS);
    for (VersionListPage page : client.versions().listAllFrom(query, from.toStringUtf8())) {
      ByteString last = from;
      for (ObjectVersion version : page.versions()) {
        last = version.object().record().getKey();
        Listed key = keys.get(last);
        if (key != null) {
          key.add(version.object().record());
        }
      }
      if (page.hasMore() && !last.equals(from)) {
        return last;
      }
    }
    return ByteString.EMPTY;
  }

  private StoredKeys.Key keyOf(
      String bucket, Listed listed, DeleteTracking tracking, Set<Long> imported) {
    StoredKeys.Key key = listed.key;
    List<StoredVersion> versions = new ArrayList<>();
    for (ObjectRecord record : listed.records) {
      ObjectRecord whole = key.rows().mayListPartsOf(record) ? withParts(bucket, record) : record;
      Present found =
          Present.ofRecord(
              record.getKey(), whole, tracking, imported.contains(record.getVersion()));
      versions.add(StoredVersion.of(record, found));
    }
    return new StoredKeys.Key(key.rows(), key.object(), key.version(), key.tombstone(), versions);
  }

  private ObjectRecord withParts(String bucket, ObjectRecord record) {
    String id = VersionIds.format(record.getVersionId());
    return StoredKeys.withParts(
        record, () -> client.uploads().partsOfVersion(bucket, record.getKey().toStringUtf8(), id));
  }
}
