package quarry.meta.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AfterEach;

/** The HTTP port in front of a scripted node. JSON in tests uses single quotes for double ones. */
abstract class JsonFixture {
  final ScriptedNode node = new ScriptedNode();
  final TestCredentials credentials = new TestCredentials();
  final PrometheusRegistry registry = new PrometheusRegistry();
  final URI endpoint = node.listen(new JsonApi(node, credentials, registry)::install);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AfterEach
  void stop() {
    http.close();
    node.close();
  }

  HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(endpoint.resolve(path));
  }

  HttpRequest.Builder operation(String name, byte[] body) {
    return to("/v1/" + name)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  HttpRequest.Builder operation(String name, String json) {
    return operation(name, json.replace('\'', '"').getBytes(UTF_8));
  }

  HttpResponse<String> send(HttpRequest.Builder request) {
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  HttpResponse<String> post(String name, String json) {
    return send(operation(name, json));
  }

  static String body(HttpResponse<String> response) {
    return response.body().strip().replace('"', '\'');
  }

  static void assertError(HttpResponse<String> response, int status, String error) {
    assertThat(body(response)).startsWith("{'error':'" + error + "','message':'");
    assertThat(response.statusCode()).isEqualTo(status);
  }
}
