package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.VersionListPage;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;

/** Reads the versions of an import's keys, and reserves ids for more. Blocks. Thread-safe. */
final class StoredVersions {
  /** Few enough that keys which lie far apart cost little, and enough to span close ones. */
  private static final int PAGE_VERSIONS = 200;

  private final QuarryClient client;
  private final AtomicLong reserved = new AtomicLong();

  StoredVersions(QuarryClient client) {
    this.client = client;
  }

  /** Returns each key's whole records, newest first. */
  List<List<ObjectRecord>> read(String bucket, List<KeyRows> keys) {
    NavigableMap<ByteString, List<ObjectRecord>> found =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    keys.forEach(key -> found.put(key.key(), new ArrayList<>()));
    for (ByteString from = found.firstKey(); from != null; ) {
      ByteString reached = readFrom(bucket, from, found.tailMap(from, true));
      from = reached.isEmpty() ? null : found.ceilingKey(reached);
    }
    return keys.stream().map(key -> found.getOrDefault(key.key(), List.of())).toList();
  }

  /** Returns a later key below which all are read, or none if the bucket has ended. */
  private ByteString readFrom(
      String bucket, ByteString from, NavigableMap<ByteString, List<ObjectRecord>> found) {
    found.values().stream().filter(some -> !some.isEmpty()).forEach(List::clear);
    ListQuery query = ListQuery.of(bucket).fullRecords().maxKeys(PAGE_VERSIONS);
    for (VersionListPage page : client.versions().listAllFrom(query, from.toStringUtf8())) {
      ByteString last = from;
      for (ObjectVersion version : page.versions()) {
        last = version.object().record().getKey();
        List<ObjectRecord> ofKey = found.get(last);
        if (ofKey != null) {
          ofKey.add(version.object().record());
        }
      }
      if (page.hasMore() && !last.equals(from)) {
        return last;
      }
    }
    return ByteString.EMPTY;
  }

  /** A tenant may not reserve, and the leader then refuses the rows whose ids are too high. */
  void reserve(String bucket, long rank) {
    if (rank <= reserved.get() || rank > VersionIds.MAX_RESERVED) {
      return;
    }
    try {
      client.updateBucket(bucket, BucketUpdate.of().reserveVersionIds(rank));
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
    }
    reserved.accumulateAndGet(rank, Math::max);
  }
}
