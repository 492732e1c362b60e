package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.ImportReceipts;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Tombstone;
import quarry.meta.protocol.wire.Tombstones;

/** Reads all that the cluster knows of a batch of keys. Thread-safe. */
final class StoredKeys {
  /**
   * One key.
   *
   * @param object null if the key is free
   * @param version of that object
   * @param versions newest first; empty unless the bucket keeps them
   */
  record Key(
      KeyRows rows,
      @Nullable Present object,
      long version,
      Tombstone tombstone,
      List<StoredVersion> versions) {}

  /** The keys of one batch, and their bucket's tracking from after their records were read. */
  record Found(List<Key> keys, DeleteTracking tracking) {}

  private final QuarryClient client;

  StoredKeys(QuarryClient client) {
    this.client = client;
  }

  /** Blocks. */
  Found read(String bucket, List<KeyRows> keys) {
    List<String> names = keys.stream().map(key -> key.key().toStringUtf8()).toList();
    List<Optional<ObjectInfo>> objects = client.statMany(bucket, names).value();
    Tombstones deleted = tombstones(bucket, names);
    DeleteTracking tracking = deleted.getTracking();
    Set<Long> imported = importedVersions(bucket, objects, tracking);
    List<Key> found = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      KeyRows key = keys.get(i);
      if (objects.get(i).isEmpty()) {
        found.add(new Key(key, null, 0, deleted.getTombstones(i), List.of()));
        continue;
      }
      ObjectRecord record = withParts(bucket, key, objects.get(i).get().record());
      long version = record.getVersion();
      Present object = Present.ofRecord(key.key(), record, tracking, imported.contains(version));
      found.add(new Key(key, object, version, deleted.getTombstones(i), List.of()));
    }
    return new Found(found, tracking);
  }

  private Tombstones tombstones(String bucket, List<String> keys) {
    return Calls.await(client.migrations().tombstones(bucket, keys));
  }

  /** Returns those of the objects' versions that an import has written during the migration. */
  Set<Long> importedVersions(
      String bucket, List<Optional<ObjectInfo>> objects, DeleteTracking tracking) {
    return importedVersions(
        bucket, objects.stream().flatMap(Optional::stream).map(ObjectInfo::record), tracking);
  }

  /** The same for any number of records. */
  Set<Long> importedVersions(String bucket, Stream<ObjectRecord> records, DeleteTracking tracking) {
    List<Long> all =
        records
            .filter(record -> Present.isFromMigration(record, tracking))
            .map(ObjectRecord::getVersion)
            .distinct()
            .toList();
    Set<Long> imported = new HashSet<>();
    for (List<Long> versions :
        all.stream().gather(Gatherers.windowFixed(Limits.BATCH_KEYS)).toList()) {
      Tombstones receipts = tombstones(bucket, versions.stream().map(ImportReceipts::key).toList());
      IntStream.range(0, versions.size())
          .filter(i -> receipts.getTombstones(i).equals(ImportReceipts.of(versions.get(i))))
          .forEach(i -> imported.add(versions.get(i)));
    }
    return imported;
  }

  /** A stat gives only the count of an object's parts. Adds them if a row may have the same. */
  private ObjectRecord withParts(String bucket, KeyRows key, ObjectRecord record) {
    // If the object has gone meanwhile, its version fails any write that is planned against it.
    return key.mayListPartsOf(record) ? withParts(client, bucket, key.key(), record) : record;
  }

  /** Returns the record with its parts, or with none if its object has gone. */
  static ObjectRecord withParts(
      QuarryClient client, String bucket, ByteString key, ObjectRecord record) {
    return withParts(record, () -> client.uploads().parts(bucket, key.toStringUtf8()));
  }

  static ObjectRecord withParts(ObjectRecord record, Supplier<PartPage> parts) {
    try {
      PartPage page = parts.get();
      ObjectRecord.Builder whole = record.toBuilder();
      if (page.getRecord().getUploadId() == record.getUploadId()) {
        page.getPartsList().forEach(part -> whole.addPartList(part.toBuilder().clearOffset()));
      }
      return whole.build();
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_KEY) {
        throw e;
      }
      return record;
    }
  }
}
