package quarry.meta.gateway.json;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;

/**
 * A JSON read by a job that has shown only an S3 key. The job learns nothing that the store's S3
 * would not tell it: the bucket is marked complete when the call arrives, and also at the index
 * that the answer reflects. What may be asked and shown is listed here and in {@link
 * JobReplyWriter}, so that nothing that the JSON API gains reaches jobs by itself.
 */
public record JobCall(String operation, String bucket) {
  private static final Map<String, List<String>> FIELDS =
      Map.of(
          "stat", fields("bucket key"),
          "stat-many", fields("bucket keys"),
          "list",
              fields(
                  "bucket prefix delimiter startAfter maxKeys continuationToken glob"
                      + " modifiedSinceMs pin from to"),
          "summarize", fields("bucket prefix continuationToken pin from to"),
          "open-pin", fields("bucket prefix ranges leaseMs"),
          "close-pin", fields("pin"));

  /** Refuses an operation that jobs do not have. */
  public JobCall {
    if (!FIELDS.containsKey(operation)) {
      throw new Refusal(
          404, "UnknownOperation", "an S3 key may call " + new TreeSet<>(FIELDS.keySet()));
    }
  }

  private static List<String> fields(String own) {
    return List.of((own + " session minIndex clusterId historyId").split(" ", -1));
  }

  /** Answers once, unless it throws a refusal or the node gives an error. */
  public void serve(
      Exchange exchange, byte[] body, JobReplyWriter.Heads heads, Consumer<Response> respond) {
    Request request = read(Json.parse(body));
    Exchange.Continuation answer =
        reply ->
            respond.accept(
                Json.response(
                    HttpResponseStatus.OK,
                    exchange.maxResponseBytes(),
                    out -> {
                      JsonFrontEnd.position(exchange).write(out);
                      new JobReplyWriter(out, heads).write(request, reply);
                    }));
    if (request.hasOpenPin() || quarry.meta.protocol.Operations.of(request).pinId(request) != 0) {
      StatBucket.Builder stat = StatBucket.newBuilder().setBucket(bucket);
      exchange.call(
          Request.newBuilder().setStatBucket(stat).setRequireComplete(true).build(),
          _ -> exchange.call(request, answer));
    } else {
      exchange.call(request, answer);
    }
  }

  private Request read(JsonNode body) {
    List<String> allowed = FIELDS.getOrDefault(operation, List.of());
    for (Map.Entry<String, JsonNode> field : body.properties()) {
      if (!allowed.contains(field.getKey())) {
        throw Refusal.invalidArgument(
            "unknown field " + field.getKey() + "; with an S3 key the fields are " + allowed);
      }
    }
    Request request = Fields.read(body, Operations.reader(operation));
    if (!request.hasClosePin() && !bucket.equals(body.path("bucket").textValue())) {
      throw Fields.wrong("bucket", "the bucket of the URL");
    }
    return request.hasOpenPin() || request.hasClosePin()
        ? request
        : request.toBuilder().setRequireComplete(true).build();
  }
}
