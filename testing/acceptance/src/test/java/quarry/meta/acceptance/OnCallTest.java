package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;

/** What an operator does to a running cluster with credentials. Needs openssl. */
@Tag("slow")
class OnCallTest {
  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"listener", "follower", "leader"})
  void aStoppedNodeLeavesFirstAndFinishesWhatItHasTaken(String role) throws Exception {
    try (SecureCluster cluster = new SecureCluster(temp);
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      for (String each : SecureCluster.NODES) {
        cluster.awaitReady(each);
      }
      String token = cluster.token("admin");
      Callable<Integer> discovered = () -> client.admin().directory().getListenersCount();
      await().atMost(MixedCluster.PATIENCE).until(discovered, count -> count == 1);
      String node =
          SecureCluster.NODES.stream()
              .filter(each -> client.admin().status(cluster.address(each)).getRole().equals(role))
              .findFirst()
              .orElseThrow();
      int port = URI.create("https://" + cluster.httpAddress(node)).getPort();
      String body = "{\"bucket\":\"data\",\"key\":\"late\",\"size\":1,\"etag\":\"e\"}";
      try (Socket slow =
          cluster.jdkTls("admin").getSocketFactory().createSocket("127.0.0.1", port)) {
        String head =
            """
            POST /v1/put HTTP/1.1\r
            Host: 127.0.0.1\r
            Content-Type: application/json\r
            Authorization: Bearer %s\r
            Content-Length: %d\r
            \r
            """
                .formatted(token, body.length());
        slow.getOutputStream().write(head.getBytes(UTF_8));

        var atNode = client.at(cluster.address(node));
        // The notice lasts for 2 s, so the handshake comes before it.
        assertThat(atNode.stat("data", "late").exists()).isFalse();

        cluster.process(node).destroy();

        await().until(() -> cluster.get(node, "/readyz", token).statusCode() == 503);
        assertThat(atNode.stat("data", "late").exists()).isFalse();
        await().until(discovered, count -> count == (role.equals("listener") ? 0 : 1));
        await().until(() -> isClosed(port));
        assertThat(isClosed(port - 1)).as("the native port, which a write may need").isFalse();
        slow.getOutputStream().write(body.getBytes(UTF_8));
        assertThat(new String(slow.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 200")
            .containsIgnoringCase("connection: close");
      }
      assertThat(cluster.process(node).waitFor(MixedCluster.PATIENCE)).isTrue();
      assertThat(client.stat("data", "late").exists()).isTrue();
    }
  }

  @Test
  void theBusiestAreNamedToAllButTenants() throws Exception {
    try (SecureCluster cluster = new SecureCluster(temp);
        QuarryClient admin = cluster.client("admin")) {
      admin.createBucket("crowded");
      admin.createBucket("quiet");
      cluster.awaitReady("listener");
      cluster.credentials("add", "greedy", "--role=read");
      cluster.credentials("add", "tenant", "--role=read", "--bucket=quiet");
      try (QuarryClient greedy = cluster.client("greedy");
          QuarryClient tenant = cluster.client("tenant")) {
        IntStream.range(0, 500)
            .forEach(i -> greedy.at(cluster.listener()).stat("crowded", "k" + i));

        JsonNode status = cluster.as("admin", "status", "--json").json();
        assertThat(status.at("/busiestBuckets/0/name").asText()).isEqualTo("crowded");
        assertThat(status.at("/busiestCredentials/0/name").asText()).isEqualTo("greedy");
        assertThat(tenant.admin().status(cluster.listener()).toString())
            .doesNotContain("crowded", "greedy");
        for (String page : List.of("/metrics", "/v1/status")) {
          assertThat(cluster.get("listener", page, cluster.token("admin")).body())
              .contains("crowded", "greedy");
          assertThat(cluster.get("listener", page, cluster.token("tenant")).body())
              .contains("ready")
              .doesNotContain("crowded", "greedy");
        }
      }
    }
  }

  @Test
  void theAuthorityIsReplacedUnderTrafficByACompanysAndThenByANewOne() throws Exception {
    openssl("req -x509 -newkey rsa:2048 -nodes -keyout root.key -out root.pem -subj /CN=root");
    openssl(
        "req -x509 -newkey rsa:2048 -nodes -keyout own.key -out own.pem -subj /CN=meta -CA root.pem"
            + " -CAkey root.key");
    try (SecureCluster cluster = new SecureCluster(temp);
        QuarryClient client = cluster.client("admin")) {
      client.createBucket("data");
      cluster.awaitReady("listener");
      cluster.credentials("add", "revoked", "--role=read");
      String revokedToken = cluster.token("revoked");
      assertThat(cluster.as("admin", "credentials", "revoke", cluster.folder(""), "revoked").code())
          .isZero();
      cluster.credentials("add", "old", "--role=read");
      Files.move(cluster.folder("old"), cluster.folder("forgotten"));
      try (SteadyWriter writer = new SteadyWriter(client, "data");
          QuarryClient forgotten = cluster.client("forgotten")) {
        forgotten.readIndex();
        Path own = temp.resolve("own.pem");
        Object[] trust = {"trust", "--certificate", own, "--key", temp.resolve("own.key")};
        assertThatThrownBy(() -> step(cluster, trust))
            .hasMessageContaining("add the chain up to your root");
        Files.writeString(own, Files.readString(own) + Files.readString(temp.resolve("root.pem")));
        step(cluster, trust);
        Files.copy(cluster.folder("admin").resolve("https-ca.pem"), temp.resolve("both.pem"));
        connectTrusting(cluster, "both.pem");
        step(cluster, "issue");
        step(cluster, "retire");
        await()
            .atMost(MixedCluster.PATIENCE)
            .untilAsserted(
                () ->
                    assertThatThrownBy(
                            () -> forgotten.withTimeout(Duration.ofSeconds(1)).readIndex())
                        .isInstanceOf(QuarryException.class));
        cluster.credentials("add", "later", "--role=read");
        for (String file : List.of("root.pem", "both.pem", "cluster/later/https-ca.pem")) {
          connectTrusting(cluster, file);
        }
        assertThat(new CredentialFolder(cluster.folder("later")).authorities()).hasSize(1);

        for (String step : List.of("trust", "issue", "retire")) {
          step(cluster, step);
        }
        cluster.kill("listener");
        cluster.start("listener", Build.NEW);
        cluster.awaitReady("listener");
        long index = writer.index();
        await().atMost(MixedCluster.PATIENCE).until(() -> writer.index() > index);
      }
      assertThat(cluster.get("listener", "/v1/status", revokedToken).statusCode())
          .isBetween(401, 403);
    }
  }

  /**
   * Runs a step and hands it out. New callers must get in both before the listener has it and
   * after.
   */
  private static void step(SecureCluster cluster, Object... arguments) throws Exception {
    cluster.credentials("replace-authority", arguments);
    requireNewCallersAreServed(cluster);
    for (String file : List.of("ca.pem", "certificate.pem", "revoked.txt")) {
      Files.write(
          cluster.listenerCopy().resolve(file),
          Files.readAllBytes(cluster.folder("listener").resolve(file)));
    }
    requireNewCallersAreServed(cluster);
  }

  private static void requireNewCallersAreServed(SecureCluster cluster) throws Exception {
    try (QuarryClient fresh = cluster.client("admin")) {
      for (String node : SecureCluster.NODES) {
        assertThat(fresh.at(cluster.address(node)).readIndex()).isPositive();
        assertThat(cluster.get(node, "/v1/status", cluster.token("admin")).statusCode())
            .isEqualTo(200);
      }
    }
  }

  /** As HAProxy and Python do, which accept no path that stops short of a root. */
  private void connectTrusting(SecureCluster cluster, String file) throws Exception {
    openssl(
        "s_client -verify_return_error -CAfile %s -connect %s"
            .formatted(file, cluster.httpAddress("listener")));
  }

  private void openssl(String arguments) throws Exception {
    Process process =
        new ProcessBuilder(("openssl " + arguments).split(" "))
            .directory(temp.toFile())
            .redirectErrorStream(true)
            .start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static boolean isClosed(int port) throws IOException {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return false;
    } catch (ConnectException e) {
      return true;
    }
  }
}
