package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/** Holds docs/reference/openapi.yaml to what a running node takes and answers. */
@ExtendWith(SharedCluster.Extension.class)
class OpenApiTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final JsonMapper JSON = new JsonMapper();
  private static final String BODY = "/content/application~1json";

  private final ObjectNode api;
  private final Map<String, JsonNode> operations = new LinkedHashMap<>();
  private String node;

  OpenApiTest(SharedCluster cluster) throws IOException {
    node = cluster.describe().listeners().getFirst().http();
    Path file = Path.of("../../docs/reference/openapi.yaml");
    api = new YAMLMapper().readValue(file.toFile(), ObjectNode.class);
    for (Map.Entry<String, JsonNode> path : api.get("paths").properties()) {
      if (path.getValue().has("post")) {
        operations.put(path.getKey().substring("/v1/".length()), path.getValue().get("post"));
      }
    }
  }

  @Test
  void itHasEveryOperation() throws Exception {
    assertThat(operations.keySet()).isEqualTo(listIn(post("unknown", JSON.createObjectNode())));
  }

  @Test
  void itHasEveryFieldOfEachRequestAndRequiresWhatTheNodeDoes() throws Exception {
    for (String name : operations.keySet()) {
      JsonNode schema = request(name).get("schema");
      assertThat(names(schema, "properties"))
          .as(name)
          .isEqualTo(listIn(post(name, example(name).put("unknown", 1))));
      for (String field : names(schema, "required")) {
        assertThat(post(name, example(name).without(field)).path("message").asText())
            .isEqualTo(field + " is required");
      }
    }
  }

  /**
   * It needs a cluster of its own: some examples read every bucket, which a versioned one would
   * refuse them, and uploads would shut older readers out of the stream.
   */
  @Test
  void eachExampleWorksAndEveryFieldOfItsReplyIsDescribed(@TempDir Path dir) throws Exception {
    LocalCluster own =
        LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(1).small().withoutLedgerview());
    try {
      node = own.describe().listeners().getFirst().http();
      checkExamplesInOrder();
      checkExamplesOfUploads();
    } finally {
      own.discard();
    }
  }

  /** They are in an order in which they succeed. */
  private void checkExamplesInOrder() throws Exception {
    JsonNode pin = JSON.nullNode();
    for (Map.Entry<String, JsonNode> operation : operations.entrySet()) {
      ObjectNode example = example(operation.getKey());
      assertValid(api, request(operation.getKey()).get("schema"), example);
      if (!List.of("administration", "uploads").contains(tagOf(operation.getValue()))) {
        JsonNode reply =
            post(operation.getKey(), example.has("pin") ? example.set("pin", pin) : example);
        assertDescribed(operation.getValue().at("/responses/200"), reply);
        pin = reply.has("pin") ? reply.get("pin") : pin;
      }
    }
  }

  private void checkExamplesOfUploads() throws Exception {
    post("create-bucket", example("create-bucket").without("quotaBytes"));
    for (String name : operations.keySet()) {
      JsonNode operation = Objects.requireNonNull(operations.get(name));
      if (tagOf(operation).equals("uploads")) {
        JsonNode id = post("begin-upload", example("begin-upload")).get("uploadId");
        post("put-part", example("put-part").set("uploadId", id));
        ObjectNode example = example(name);
        assertDescribed(
            operation.at("/responses/200"),
            post(name, example.has("uploadId") ? example.set("uploadId", id) : example));
      }
    }
  }

  private static String tagOf(JsonNode operation) {
    return operation.at("/tags/0").asText();
  }

  @Test
  void theStatusAndErrorsAreDescribed() throws Exception {
    JsonNode responses = api.at("/paths/~1v1~1status/get/responses");
    assertDescribed(responses.get("200"), send(HttpRequest.newBuilder(), "status?tree=true"));
    assertDescribed(responses.get("default"), post("stat", example("stat").put("key", "absent")));
  }

  private JsonNode request(String name) {
    return Objects.requireNonNull(operations.get(name)).at("/requestBody" + BODY);
  }

  private ObjectNode example(String name) {
    return request(name).get("example").deepCopy();
  }

  private JsonNode resolved(JsonNode part) {
    return part.has("$ref") ? api.at(part.get("$ref").asText().substring(1)) : part;
  }

  /** The names under a keyword of a schema, and of all that it extends. */
  private Set<String> names(JsonNode schema, String keyword) {
    Set<String> names = new TreeSet<>();
    JsonNode listed = resolved(schema).path(keyword);
    if (listed.isArray()) {
      listed.forEach(name -> names.add(name.asText()));
    }
    listed.fieldNames().forEachRemaining(names::add);
    resolved(schema).path("allOf").forEach(base -> names.addAll(names(base, keyword)));
    return names;
  }

  /** A refusal of an unknown name ends with the names that the node knows. */
  private static Set<String> listIn(JsonNode refusal) {
    String message = refusal.path("message").asText();
    assertThat(message).endsWith("]");
    return new TreeSet<>(
        List.of(message.substring(message.lastIndexOf('[') + 1, message.length() - 1).split(", ")));
  }

  /** The file leaves replies open for later fields, so this closes a copy of it. */
  private void assertDescribed(JsonNode response, JsonNode reply) {
    ObjectNode closed = api.deepCopy();
    for (JsonNode schema : closed.findParents("properties")) {
      ((ObjectNode) schema).putIfAbsent("additionalProperties", closed.booleanNode(false));
    }
    String path = response.get("$ref").asText().substring(1) + BODY + "/schema";
    assertValid(closed, closed.requiredAt(path), reply);
  }

  private static void assertValid(ObjectNode file, JsonNode schema, JsonNode value) {
    ObjectNode whole = schema.deepCopy();
    whole.set("components", file.get("components"));
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(whole)
                .validate(value))
        .as("%s", value)
        .isEmpty();
  }

  private JsonNode post(String operation, JsonNode body) throws Exception {
    return send(
        HttpRequest.newBuilder()
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body.toString())),
        operation);
  }

  private JsonNode send(HttpRequest.Builder request, String path) throws Exception {
    request.uri(URI.create(node + "/v1/" + path));
    return JSON.readTree(HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }
}
