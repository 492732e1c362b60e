package quarry.meta.faults.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/** The JSON API of one node at a time, which also takes the writes. Nothing is retried. */
final class JsonApi implements HttpApi {
  private final JsonTransport transport;
  private final Duration timeout;
  private String node = "";
  private final LongAccumulator seen = new LongAccumulator(Math::max, 0);

  JsonApi(JsonTransport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  @Override
  public void readFrom(String address) {
    node = address;
  }

  @Override
  public Indexed<Written> write(String bucket, List<Step> steps, boolean returnPrevious) {
    return prepare(bucket, steps, returnPrevious, null).sendTo(node);
  }

  @Override
  public Prepared prepare(
      String bucket, List<Step> steps, boolean returnPrevious, @Nullable String id) {
    Map<String, Object> fields = new HashMap<>();
    if (steps.size() == 1) {
      fields.putAll(fields(steps.getFirst()));
    } else {
      fields.put("op", "batch");
      fields.put("ops", steps.stream().map(JsonApi::fields).toList());
    }
    if (returnPrevious) {
      fields.put("returnPrevious", true);
    }
    fields.put("bucket", bucket);
    String operation = String.valueOf(fields.remove("op"));
    return to -> {
      JsonNode reply = seeing(() -> transport.post(to, operation, fields, timeout, id));
      JsonNode previous = reply.path("previous");
      List<Item> displaced =
          items(previous.isArray() ? previous.valueStream() : Stream.of(previous));
      boolean told = returnPrevious && !reply.has("previousGone");
      return indexed(reply, new Written(reply.path("version").asLong(), told ? displaced : null));
    };
  }

  @Override
  public Indexed<List<Item>> stat(String bucket, List<String> keys, Freshness freshness) {
    if (keys.size() > 1) {
      JsonNode reply = post("stat-many", bucket, Map.of("keys", keys), freshness);
      return indexed(reply, items(reply));
    }
    try {
      JsonNode reply = post("stat", bucket, Map.of("key", keys.getFirst()), freshness);
      return indexed(reply, List.of(item(reply.path("object"))));
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_KEY) {
        throw e;
      }
      return new Indexed<>(e.index(), List.of());
    }
  }

  @Override
  public Indexed<Page> list(Query query, String token, Freshness freshness) {
    return list(query, token, freshness, new HashMap<>());
  }

  Indexed<Page> list(Query query, String token, String pin) {
    return list(query, token, Freshness.DEFAULT, new HashMap<>(Map.of("pin", pin)));
  }

  Indexed<Page> scan(Keyspace.Folder folder, boolean fullRecords, String pin) {
    Map<String, Object> fields = new HashMap<>(Map.of("pin", pin, "fullRecords", fullRecords));
    fields.put("from", Prober.position(folder, "").toByteArray());
    fields.put("to", Prober.position(folder, "~").toByteArray());
    JsonNode reply = post("scan", fields, Freshness.DEFAULT);
    List<Item> items =
        reply.path("buckets").valueStream().flatMap(each -> items(each).stream()).toList();
    return indexed(reply, new Page(new Listed(items, List.of(), reply.has("next")), ""));
  }

  Indexed<String> openPin(Freshness freshness) {
    JsonNode reply = post("open-pin", new HashMap<>(), freshness);
    return indexed(reply, reply.path("pin").asText());
  }

  void closePin(String pin) {
    try {
      send("close-pin", Map.of("pin", pin), Freshness.DEFAULT);
    } catch (QuarryException refused) {
      // Its lease ends it.
    }
  }

  private Indexed<Page> list(
      Query query, String token, Freshness freshness, Map<String, Object> fields) {
    fields.put("prefix", query.prefix());
    fields.put("delimiter", query.delimiter());
    fields.put("maxKeys", query.maxKeys());
    if (query.fullRecords()) {
      fields.put("fullRecords", true);
    }
    if (token.isEmpty()) {
      fields.put("startAfter", query.after());
    } else {
      fields.put("continuationToken", token);
    }
    JsonNode reply = post("list", query.bucket(), fields, freshness);
    List<String> prefixes = reply.path("prefixes").valueStream().map(JsonNode::asText).toList();
    String next = reply.path("continuationToken").asText();
    return indexed(reply, new Page(new Listed(items(reply), prefixes, !next.isEmpty()), next));
  }

  /** Makes any read, and returns the index of its answer. */
  long send(String operation, Map<String, Object> fields, Freshness freshness) {
    return post(operation, new HashMap<>(fields), freshness).path("index").asLong();
  }

  private JsonNode post(
      String operation, String bucket, Map<String, Object> fields, Freshness freshness) {
    Map<String, Object> request = new HashMap<>(fields);
    request.put("bucket", bucket);
    return post(operation, request, freshness);
  }

  private JsonNode post(String operation, Map<String, Object> request, Freshness freshness) {
    if (freshness.mode() == Freshness.Mode.STALE) {
      request.put("maxStalenessMs", freshness.value());
      request.put("minIndex", seen.get());
    }
    return seeing(() -> transport.post(node, operation, request, timeout));
  }

  private JsonNode seeing(Supplier<JsonNode> call) {
    try {
      JsonNode reply = call.get();
      seen.accumulate(reply.path("index").asLong());
      return reply;
    } catch (QuarryException e) {
      seen.accumulate(e.index());
      throw e;
    }
  }

  private static Map<String, Object> fields(Step step) {
    Map<String, Object> fields = new HashMap<>(Map.of("op", "delete", "key", step.key()));
    Item item = step.item();
    if (item != null) {
      fields.putAll(Map.of("op", "put", "size", item.size(), "etag", item.etag()));
      fields.putAll(Map.of("storageClass", item.storageClass(), "location", item.location()));
    }
    if (step.to() != null) {
      fields.putAll(Map.of("op", "rename", "to", step.to()));
    }
    if (step.ifMatch() != null) {
      fields.put("ifMatch", step.ifMatch());
    }
    if (step.ifVersion() != null) {
      fields.put("ifVersion", step.ifVersion());
    }
    if (step.ifAbsent()) {
      fields.put("ifAbsent", true);
    }
    return fields;
  }

  private static <T> Indexed<T> indexed(JsonNode reply, T value) {
    return new Indexed<>(reply.path("index").asLong(), value);
  }

  private static List<Item> items(JsonNode reply) {
    return items(reply.path("objects").valueStream());
  }

  private static List<Item> items(Stream<JsonNode> objects) {
    return objects.filter(JsonNode::isObject).map(JsonApi::item).toList();
  }

  private static Item item(JsonNode object) {
    return new Item(
        object.path("key").asText(),
        object.path("etag").asText(),
        object.path("size").asLong(),
        object.path("storageClass").asText(),
        object.path("location").asText(),
        object.path("version").asLong());
  }
}
