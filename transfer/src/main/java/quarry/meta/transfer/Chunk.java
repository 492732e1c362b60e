package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;

/**
 * A bounded run of rows, by bucket and with each key once. Filled by one thread, then handed on.
 */
final class Chunk {
  final Map<String, Map<ByteString, Put>> objects = new LinkedHashMap<>();

  /** The creation times of the buckets that have a row of their own. */
  final Map<String, Long> createdMs = new HashMap<>();

  private long superseded;
  private long bad;

  /** Whether a row may replace a record: unless both have a time, and the row's is earlier. */
  static boolean isAtLeastAsNew(Put row, ObjectRecord record) {
    return !row.getKeepModified() || row.getRecord().getModifiedMs() >= record.getModifiedMs();
  }

  void add(String bucket, Put put) {
    keysOf(bucket).merge(put.getRecord().getKey(), put, this::newerOf);
  }

  void addBucket(String bucket, long millis) {
    keysOf(bucket);
    createdMs.put(bucket, millis);
  }

  void countSuperseded() {
    superseded++;
  }

  void countBad() {
    bad++;
  }

  long objectCount() {
    return objects.values().stream().mapToLong(Map::size).sum();
  }

  /** The rows that will not be sent. */
  ImportReport dropped() {
    return new ImportReport(0, 0, superseded, bad);
  }

  private Map<ByteString, Put> keysOf(String bucket) {
    return objects.computeIfAbsent(bucket, _ -> new LinkedHashMap<>());
  }

  private Put newerOf(Put earlier, Put later) {
    superseded++;
    return isAtLeastAsNew(later, earlier.getRecord()) ? later : earlier;
  }
}
