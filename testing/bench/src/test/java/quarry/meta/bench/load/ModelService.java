package quarry.meta.bench.load;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import quarry.meta.bench.report.Totals;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** Sorted maps that answer the requests the benchmark sends. Conditions are taken to hold. */
final class ModelService {
  private final Map<String, NavigableMap<String, ObjectRecord>> buckets = new HashMap<>();
  private long index;

  synchronized Reply answer(Request request) {
    if (request.hasWrite()) {
      write(request.getWrite());
      return Replies.ok(++index);
    }
    if (request.hasListObjects()) {
      return Replies.ok(index, list(request.getListObjects()));
    }
    ObjectRecord record =
        bucket(request.getStat().getBucket()).get(request.getStat().getKey().toStringUtf8());
    return record == null
        ? Reply.newBuilder().setIndex(index).setError(ErrorCode.NO_SUCH_KEY).build()
        : Replies.ok(index, record);
  }

  synchronized Totals totals(String bucketPrefix) {
    Totals totals = new Totals();
    buckets.forEach(
        (name, records) -> {
          if (name.startsWith(bucketPrefix)) {
            records.values().forEach(r -> totals.add(name, r.getStorageClass(), 1, r.getSize()));
          }
        });
    return totals;
  }

  private void write(Write write) {
    NavigableMap<String, ObjectRecord> bucket = bucket(write.getBucket());
    List<ObjectRecord> puts = new ArrayList<>();
    switch (write.getKindCase()) {
      case PUT -> puts.add(write.getPut().getRecord());
      case BATCH -> write.getBatch().getOpsList().forEach(op -> puts.add(op.getPut().getRecord()));
      case DELETE -> bucket.remove(write.getDelete().getKey().toStringUtf8());
      case RENAME -> {
        ObjectRecord moved = bucket.remove(write.getRename().getKey().toStringUtf8());
        if (moved != null) {
          puts.add(moved.toBuilder().setKey(write.getRename().getTo()).build());
        }
      }
      default -> {}
    }
    puts.forEach(record -> bucket.put(record.getKey().toStringUtf8(), record));
  }

  private ObjectPage list(ListObjects query) {
    NavigableMap<String, ObjectRecord> bucket = bucket(query.getBucket());
    String prefix = query.getPrefix().toStringUtf8();
    String after = query.getStartAfter().isEmpty() ? prefix : query.getStartAfter().toStringUtf8();
    ObjectPage.Builder page = ObjectPage.newBuilder();
    for (String key; (key = bucket.higherKey(after)) != null && key.startsWith(prefix); ) {
      if (page.getObjectsCount() + page.getPrefixesCount() == query.getMaxKeys()) {
        return page.setContinuationToken("more").build();
      }
      int slash = query.getDelimiter().isEmpty() ? -1 : key.indexOf('/', prefix.length());
      if (slash < 0) {
        page.addObjects(bucket.ceilingEntry(key).getValue());
        after = key;
      } else {
        page.addPrefixes(ByteString.copyFromUtf8(key.substring(0, slash + 1)));
        after = key.substring(0, slash + 1) + Character.MAX_VALUE;
      }
    }
    return page.build();
  }

  private NavigableMap<String, ObjectRecord> bucket(String name) {
    return buckets.computeIfAbsent(name, _ -> new TreeMap<>());
  }
}
