package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LoopbackPorts;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The files in deploy/, in a real Prometheus that scrapes a cluster with credentials. */
@Tag("slow")
class PrometheusTest {
  private static final Path DEPLOY = Path.of("../../deploy");
  private static final JsonMapper JSON = new JsonMapper();

  private final List<Process> processes = new ArrayList<>();
  private int port;
  @TempDir Path temp;

  @AfterEach
  void stop() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void everyQueryHasDataAndALostListenerRaisesItsAlerts() throws Exception {
    try (SecureCluster cluster = new SecureCluster(temp);
        QuarryClient client = cluster.client("admin");
        S3Client s3 = cluster.s3("admin")) {
      client.createBucket("data");
      cluster.awaitReady("listener");
      port = LoopbackPorts.findFree(3);
      start(
          Commands.small(
              "archive",
              temp.resolve("archive").toString(),
              "--seeds=" + cluster.seeds(),
              "--credentials=" + cluster.folder("admin"),
              "--metrics-port=" + (port + 2)));
      start(
          Commands.small(
              "ledgerview",
              "run",
              "--seeds=" + cluster.seeds(),
              "--credentials=" + cluster.folder("admin"),
              "--database=" + temp.resolve("views.db"),
              "--metrics-port=" + (port + 1)));
      start(
          List.of(
              "prometheus",
              "--config.file=" + configure(cluster),
              "--storage.tsdb.path=" + temp.resolve("tsdb"),
              "--web.listen-address=127.0.0.1:" + port));

      List<String> queries =
          new ArrayList<>(
              JSON.readTree(DEPLOY.resolve("grafana/quarry-meta.json").toFile())
                  .findValuesAsText("expr"));
      // A rule that names a missing metric would never fire, and never fail.
      Pattern.compile("quarry_[\\w:]+")
          .matcher(Files.readString(temp.resolve("alerts.yml")))
          .results()
          .forEach(name -> queries.add(name.group()));
      await()
          .atMost(MixedCluster.PATIENCE)
          .ignoreException(ConnectException.class)
          .untilAsserted(
              () -> {
                client.put("data", PutOp.of("key", 1, "etag"));
                IntStream.range(0, 200)
                    .forEach(_ -> client.at(cluster.listener()).stat("data", "key"));
                readAsTheProxy(s3);
                for (String query : queries) {
                  assertThat(query(query.replace("$__rate_interval", "1m")).findValues("value"))
                      .as(query)
                      .anyMatch(point -> !point.get(1).asText().equals("NaN"));
                }
                assertThat(get("rules").findValuesAsText("health")).containsOnly("ok");
                assertThat(query("sum(up)").at("/0/value/1").asInt())
                    .isEqualTo(SecureCluster.NODES.size() + 2);
                assertThat(
                        query("max_over_time(quarry_meta:ready_listeners[1m])")
                            .at("/0/value/1")
                            .asInt())
                    .isOne();
              });
      assertThat(alerts())
          .doesNotContain(
              "QuarryMetaListenersLost", "QuarryMetaArchiveGap", "QuarryMetaArchiveBehind");

      processes.getFirst().destroyForcibly();
      cluster.kill("listener");

      await()
          .atMost(MixedCluster.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(alerts())
                      .contains(
                          "QuarryMetaListenersLost",
                          "QuarryMetaNodeDown",
                          "QuarryMetaArchiveDown"));
    }
  }

  /** The listener counts the read, and refuses it, since the bucket is not complete. */
  private static void readAsTheProxy(S3Client s3) {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(
            () ->
                s3.headObject(
                    head ->
                        head.bucket("data")
                            .key("key")
                            .overrideConfiguration(
                                call ->
                                    call.putHeader("x-quarry-require-complete", "1")
                                        .putHeader("x-quarry-proxy", "none,"))));
  }

  /**
   * Follows docs/operations/monitoring.md, and changes only the addresses and the pace. Prometheus
   * must find the listener by itself, and must not forget it when it dies.
   */
  private Path configure(SecureCluster cluster) throws IOException {
    cluster.credentials("add", "prometheus", "--role=read");
    Path secrets = Files.createDirectory(temp.resolve("quarry-meta"));
    Files.copy(cluster.folder("prometheus").resolve("ca.pem"), secrets.resolve("ca.pem"));
    Files.writeString(secrets.resolve("token"), cluster.token("prometheus") + "\n");
    Files.copy(DEPLOY.resolve("prometheus/alerts.yml"), temp.resolve("alerts.yml"));
    String configuration =
        Files.readString(DEPLOY.resolve("prometheus/prometheus.yml"))
            .replace("10.0.0.1:7101", cluster.httpAddress("voter-1"))
            .replace("10.0.0.2:7101", cluster.httpAddress("voter-2"))
            .replace("10.0.0.3:7101", cluster.httpAddress("voter-3"))
            .replace(":7099", ":" + (port + 1))
            .replace(":7098", ":" + (port + 2))
            .replace("10s", "2s");
    assertThat(configuration).doesNotContain("10.0.", cluster.httpAddress("listener"));
    return Files.writeString(temp.resolve("prometheus.yml"), configuration);
  }

  private void start(List<String> command) throws IOException {
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(temp.resolve("output.log").toFile()))
            .start());
  }

  private List<String> alerts() throws Exception {
    return get("alerts").findValuesAsText("alertname");
  }

  private JsonNode query(String query) throws Exception {
    return get("query?query=" + URLEncoder.encode(query, UTF_8)).path("result");
  }

  private JsonNode get(String page) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/api/v1/" + page))
              .build();
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return JSON.readTree(response.body()).path("data");
    }
  }
}
