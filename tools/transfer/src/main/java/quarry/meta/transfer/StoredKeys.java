package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.ImportReceipts;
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
   * @param listedMs see {@link Settlement.Evidence#listedMs}
   */
  record Key(
      KeyRows rows, @Nullable Present object, long version, Tombstone tombstone, long listedMs) {
    boolean isClients() {
      return object != null && object.writer() == Present.Writer.CLIENT;
    }
  }

  /**
   * The keys of one batch.
   *
   * @param hasCountedBlobs whether any has a blob, in a bucket that counts them
   */
  record Found(List<Key> keys, DeleteTracking tracking, boolean hasCountedBlobs) {}

  private final QuarryClient client;
  private final DeletedKeys deletes;
  private final Map<String, Long> createdMs = new ConcurrentHashMap<>();

  StoredKeys(QuarryClient client, DeletedKeys deletes) {
    this.client = client;
    this.deletes = deletes;
  }

  /** Blocks. */
  Found read(String bucket, List<KeyRows> keys) {
    List<String> names = keys.stream().map(key -> key.key().toStringUtf8()).toList();
    List<Optional<ObjectInfo>> objects = client.statMany(bucket, names).value();
    Tombstones deleted = deletes.read(bucket, names).join();
    DeleteTracking tracking = deleted.getTracking();
    Set<Long> imported = importedVersions(bucket, objects, tracking);
    long listedMs = deletes.areTracked ? deletes.listings.ofOthers(bucket) : 0;
    List<Key> found = new ArrayList<>();
    boolean hasBlobs = false;
    for (int i = 0; i < keys.size(); i++) {
      KeyRows key = keys.get(i);
      Tombstone tombstone =
          deletes.areTracked ? deleted.getTombstones(i) : Tombstone.getDefaultInstance();
      if (objects.get(i).isEmpty()) {
        found.add(new Key(key, null, 0, tombstone, listedMs));
        continue;
      }
      ObjectRecord record = withParts(bucket, key, objects.get(i).get().record());
      long version = record.getVersion();
      Present object = Present.ofRecord(key.key(), record, tracking, imported.contains(version));
      hasBlobs |= object.state().hasBlobs();
      long ownListedMs = Math.max(listedMs, loadedMs(bucket, version));
      found.add(new Key(key.asFound(), object, version, tombstone, ownListedMs));
    }
    // Below the format level of tombstones, no bucket counts blobs.
    return new Found(
        found,
        tracking,
        hasBlobs && deletes.areTracked && client.describeBucket(bucket).value().countsBlobs());
  }

  /** {@link FileLoad} leaves no mark, but its files' time is its records' version, and buckets'. */
  private long loadedMs(String bucket, long version) {
    long timeMs =
        createdMs.computeIfAbsent(
            bucket,
            name ->
                client.statBucket(name).map(found -> found.created().toEpochMilli()).orElse(0L));
    return version == timeMs ? timeMs : 0;
  }

  private Set<Long> importedVersions(
      String bucket, List<Optional<ObjectInfo>> objects, DeleteTracking tracking) {
    List<Long> versions =
        objects.stream()
            .flatMap(Optional::stream)
            .filter(object -> Present.isFromMigration(object.record(), tracking))
            .map(ObjectInfo::version)
            .distinct()
            .toList();
    if (versions.isEmpty()) {
      return Set.of();
    }
    Tombstones receipts =
        deletes.read(bucket, versions.stream().map(ImportReceipts::key).toList()).join();
    return IntStream.range(0, versions.size())
        .filter(i -> receipts.getTombstones(i).equals(ImportReceipts.of(versions.get(i))))
        .mapToObj(versions::get)
        .collect(Collectors.toSet());
  }

  /**
   * A stat gives only the count of an object's parts. Adds them all if a row may have the same, and
   * otherwise the first, by which {@link HeldBack} can follow the object to another key.
   */
  private ObjectRecord withParts(String bucket, KeyRows key, ObjectRecord record) {
    int count = record.getPartCount();
    if (count == 0
        || key.rows().stream().noneMatch(row -> row.state().hasBlobs() || row.state().deleted())) {
      return record;
    }
    boolean needsAll =
        key.rows().stream().anyMatch(row -> row.state().record().getPartListCount() == count);
    // If the object has gone meanwhile, its version fails any write that is planned against it.
    return withParts(client, bucket, key.key(), record, needsAll ? count : 1);
  }

  /** Returns the record with so many of its parts, or with none if its object has gone. */
  static ObjectRecord withParts(
      QuarryClient client, String bucket, ByteString key, ObjectRecord record, int parts) {
    try {
      PartPage page = client.uploads().parts(bucket, key.toStringUtf8());
      ObjectRecord.Builder whole = record.toBuilder();
      if (page.getRecord().getUploadId() == record.getUploadId()) {
        page.getPartsList().stream()
            .limit(parts)
            .forEach(part -> whole.addPartList(part.toBuilder().clearOffset()));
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
