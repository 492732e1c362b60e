package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import quarry.meta.launcher.ClusterFile.Node;

/** Calls a node's JSON API about one bucket. */
record JsonCaller(Node node, String bucket) {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  record Answer(int status, JsonNode body) {
    String outcome() {
      return (status + " " + body.path("error").asText()).strip();
    }
  }

  /** Sends fields, written with single quotes, together with the bucket. */
  Answer post(String operation, String fields) throws IOException, InterruptedException {
    return postOnly(
        operation, "'bucket':'" + bucket + "'" + (fields.isEmpty() ? "" : ",") + fields);
  }

  Answer postOnly(String operation, String fields) throws IOException, InterruptedException {
    HttpResponse<String> response =
        HTTP.send(
            HttpRequest.newBuilder(URI.create(node.http() + "/v1/" + operation))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString("{" + fields.replace('\'', '"') + "}"))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return new Answer(response.statusCode(), new ObjectMapper().readTree(response.body()));
  }

  JsonNode ok(String operation, String fields) throws IOException, InterruptedException {
    Answer answer = post(operation, fields);
    assertThat(answer.status()).as("%s", answer.body()).isEqualTo(200);
    return answer.body();
  }

  String outcome(String operation, String fields) throws IOException, InterruptedException {
    return post(operation, fields).outcome();
  }
}
