package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import quarry.meta.acceptance.JsonCaller.Answer;
import quarry.meta.launcher.ClusterFile.Node;

@ExtendWith(SharedCluster.Extension.class)
class JsonApiTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private final List<Node> nodes;
  private final Node listener;
  private final String bucket;

  JsonApiTest(SharedCluster cluster) {
    nodes = cluster.describe().nodes();
    listener = cluster.describe().listeners().getFirst();
    bucket = cluster.newBucket();
  }

  @Test
  void aWriteThroughAnyNodeIsSeenAtOnceThroughEveryNode() throws Exception {
    int size = 0;
    for (Node writer : nodes) {
      Answer put = post(writer, "put", "'key':'k','etag':'e','size':" + ++size);
      for (Node reader : nodes) {
        JsonNode stat = post(reader, "stat", "'key':'k'").body();
        assertThat(stat.at("/object/size").asInt()).isEqualTo(size);
        assertThat(stat.path("index").asLong())
            .isGreaterThanOrEqualTo(put.body().path("index").asLong());
      }
    }
  }

  @Test
  void conditionsAndBatchesAreAllOrNothing() throws Exception {
    String put = "'key':'a','size':1,'etag':'e1'";
    assertThat(outcome("put", put + ",'ifMatch':'e0'")).isEqualTo("404 NoSuchKey");
    assertThat(outcome("put", put + ",'ifAbsent':true")).isEqualTo("200");
    assertThat(outcome("put", put + ",'ifAbsent':true")).isEqualTo("412 PreconditionFailed");
    String ops =
        "{'op':'put','key':'b','size':2,'etag':'e'},{'op':'delete','key':'a','ifMatch':'x'}";
    assertThat(outcome("batch", "'ops':[" + ops + "]")).isEqualTo("412 PreconditionFailed");
    assertThat(outcome("stat", "'key':'b'")).isEqualTo("404 NoSuchKey");
    assertThat(outcome("rename", "'key':'a','to':'d/c'")).isEqualTo("200");

    JsonNode page = post(listener, "list", "'delimiter':'/'").body();
    assertThat(page.path("objects")).isEmpty();
    assertThat(page.path("prefixes")).extracting(JsonNode::asText).containsExactly("d/");
  }

  @Test
  void badInputIsNamedAndChangesNothing() throws Exception {
    String longKey = "k".repeat(1025);
    assertThat(outcome("put", "'key':'" + longKey + "','size':1,'etag':'e'"))
        .startsWith("400 KeyTooLong");
    assertThat(outcome("put", "'key':'k','size':-1,'etag':'e'")).startsWith("400");
    assertThat(outcome("put", "'key':'k','size':1,'etag':")).startsWith("400");
    assertThat(outcome("list", "'continuationToken':'made-up'")).startsWith("400");
    assertThat(post(listener, "list", "'prefix':''").body().path("objects")).isEmpty();
  }

  @Test
  void aSessionFromBeyondTheLogIsRefused() throws Exception {
    assertThat(outcome("stat", "'key':'k','maxStalenessMs':1000,'minIndex':999999999999"))
        .isEqualTo("503 Unavailable");
  }

  @Test
  void everyNodeReportsItsStatusAndMetrics() throws Exception {
    for (Node node : nodes) {
      JsonNode status = new ObjectMapper().readTree(get(node, "/v1/status?tree=true"));
      assertThat(status.path("id").asText()).isEqualTo(node.id());
      assertThat(status.path("parent").asText().isEmpty()).isEqualTo(node.role().equals("voter"));
      // A node leaves the leader's view of the voters out if that is slow to come.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  new ObjectMapper()
                      .readTree(get(node, "/v1/status?tree=true"))
                      .path("voters")
                      .findValuesAsText("verified")
                      .contains("true"));
      assertThat(get(node, "/metrics"))
          .contains("quarry_meta_applied_index ", "quarry_meta_checks_total ");
    }
  }

  private String outcome(String operation, String fields) throws Exception {
    return post(listener, operation, fields).outcome();
  }

  /** Sends fields, written with single quotes, together with this test's bucket. */
  private Answer post(Node node, String operation, String fields) throws Exception {
    return new JsonCaller(node, bucket).post(operation, fields);
  }

  private static String get(Node node, String path) throws Exception {
    HttpRequest request = HttpRequest.newBuilder(URI.create(node.http() + path)).build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
