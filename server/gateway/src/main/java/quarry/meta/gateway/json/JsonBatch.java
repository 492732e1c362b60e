package quarry.meta.gateway.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.wire.Batch;

/** Reads a batch's operations for the command line, exactly as the JSON API does. */
public final class JsonBatch {
  private JsonBatch() {}

  /**
   * Takes what a request has in {@code ops}.
   *
   * @throws IllegalArgumentException if that is not valid
   */
  public static Batch parse(String bucket, byte[] ops) {
    try {
      JsonNode body = JsonNodeFactory.instance.objectNode().set("ops", Json.parse(ops));
      return Fields.read(body, in -> WriteRequests.batch(in, bucket));
    } catch (Refusal refusal) {
      throw new IllegalArgumentException(refusal.getMessage(), refusal);
    }
  }
}
