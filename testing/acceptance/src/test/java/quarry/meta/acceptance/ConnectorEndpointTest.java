package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The connector answers only for an endpoint that is named, or that names the same cluster. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class ConnectorEndpointTest {
  private static final String KEY = "key";
  private static final long SIZE_IN_CLUSTER = KEY.length();
  private static final long SIZE_IN_STORE = 77;

  private final String bucket;
  private final String clusterId;
  private final String seeds;
  private final HttpServer store;
  private final String storeUrl;
  private final Configuration settings;
  private final AtomicInteger questions = new AtomicInteger();
  private volatile String storesCluster = "";
  private volatile int statusOfAnswer = 403;
  private volatile int questionsInOutage;
  private volatile boolean wantsProxyLogin;

  ConnectorEndpointTest(SharedCluster cluster) throws IOException {
    bucket = cluster.newBucket();
    clusterId = cluster.client().clusterId();
    seeds = String.join(",", cluster.describe().addresses());
    HadoopFiles.fill(cluster.client(), bucket, List.of(KEY));
    store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    storeUrl = "http://127.0.0.1:" + store.getAddress().getPort();
    settings = HadoopFiles.withConnector(HadoopFiles.s3a(storeUrl, "any", "key"), seeds);
    store.createContext("/", this::answer);
    store.start();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (wantsProxyLogin && !exchange.getRequestHeaders().containsKey("Proxy-Authorization")) {
        exchange.getResponseHeaders().set("Proxy-Authenticate", "Basic realm=\"jobs\"");
        exchange.sendResponseHeaders(407, -1);
      } else if (exchange.getRequestHeaders().containsKey("x-quarry-which-cluster")) {
        if (questions.incrementAndGet() > questionsInOutage && !storesCluster.isEmpty()) {
          exchange.getResponseHeaders().set("x-quarry-cluster", storesCluster);
        }
        exchange.sendResponseHeaders(statusOfAnswer, -1);
      } else {
        exchange.getResponseHeaders().set("Content-Length", String.valueOf(SIZE_IN_STORE));
        exchange.getResponseHeaders().set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT");
        exchange.sendResponseHeaders(200, -1);
      }
    }
  }

  @AfterEach
  void stop() {
    store.stop(0);
  }

  /** Each of the seeds and the endpoint is for all buckets or for one, and in a file or not. */
  @ParameterizedTest
  @CsvSource({"'', false", "another, false", "'', true"})
  void whereTheSettingsStandDecidesNothing(
      String named, boolean isOurs, @TempDir java.nio.file.Path dir) throws IOException {
    storesCluster = isOurs ? clusterId : named;
    String own = "fs.s3a.bucket." + bucket;
    for (int layout = 0; layout < 16; layout++) {
      boolean hasOwnSeeds = (layout & 1) != 0;
      boolean hasOwnEndpoint = (layout & 2) != 0;
      Configuration job = new Configuration(settings);
      Configuration site = new Configuration(false);
      job.unset("fs.s3a.quarry.seeds");
      ((layout & 4) != 0 ? site : job).set((hasOwnSeeds ? own : "fs.s3a") + ".quarry.seeds", seeds);
      ((layout & 8) != 0 ? site : job)
          .set((hasOwnEndpoint ? own : "fs.s3a") + ".endpoint", storeUrl);
      site.forEach(each -> job.set(each.getKey(), each.getValue()));
      try (var out = Files.newOutputStream(dir.resolve("core-site.xml"))) {
        site.writeXml(out);
      }

      assertThat(sizeWithSiteFile(job, dir.toUri().toURL()))
          .as("layout %d", layout)
          .isEqualTo(isOurs && (hasOwnSeeds || !hasOwnEndpoint) ? SIZE_IN_CLUSTER : SIZE_IN_STORE);
    }
  }

  @Test
  void aNamedEndpointIsNotAsked() throws IOException {
    settings.set("fs.s3a.quarry.endpoint", storeUrl);

    assertThat(size(settings)).isEqualTo(SIZE_IN_CLUSTER);
    assertThat(questions).hasValue(0);
  }

  @Test
  void anEndpointWithoutASchemeIsAskedOnce() throws IOException {
    storesCluster = clusterId;
    settings.set("fs.s3a.endpoint", storeUrl.replace("http://", ""));
    settings.setBoolean("fs.s3a.connection.ssl.enabled", false);

    try (FileSystem files = HadoopFiles.open(bucket, settings)) {
      assertThat(List.of(size(files), size(files))).containsOnly(SIZE_IN_CLUSTER);
    }
    assertThat(questions).hasValue(1);
  }

  @Test
  void anEndpointThatNamedNoClusterIsAskedAgain() throws IOException {
    try (FileSystem files = HadoopFiles.open(bucket, settings)) {
      assertThat(size(files)).isEqualTo(SIZE_IN_STORE);

      storesCluster = clusterId;

      await().atMost(MixedCluster.PATIENCE).until(() -> size(files) == SIZE_IN_CLUSTER);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 500, 502, 503, 504})
  void aCallWaitsForAnEndpointThatCannotSayYet(int status) throws IOException {
    storesCluster = clusterId;
    statusOfAnswer = status;
    questionsInOutage = 5;

    assertThat(size(settings)).isEqualTo(SIZE_IN_CLUSTER);
  }

  @Test
  void anEndpointThatNeverSaysFailsACallUnlessTheClusterRefusesTheBucket() throws IOException {
    statusOfAnswer = 503;
    settings.set("fs.s3a.quarry.retry.time", "0s");

    assertThatThrownBy(() -> size(settings))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("fs.s3a.quarry.endpoint");
    try (FileSystem files = HadoopFiles.open(bucket + "-absent", settings)) {
      assertThat(size(files)).isEqualTo(SIZE_IN_STORE);
    }
  }

  @Test
  void theQuestionGoesThroughTheJobsHttpProxy() throws IOException {
    assertClusterAnswersBehindHttpProxy();
  }

  private void assertClusterAnswersBehindHttpProxy() throws IOException {
    storesCluster = clusterId;
    try (Socket closed = new Socket()) {
      closed.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      settings.set("fs.s3a.endpoint", "http://127.0.0.1:" + closed.getLocalPort() + "/");
      settings.set("fs.s3a.proxy.host", "127.0.0.1");
      settings.setInt("fs.s3a.proxy.port", store.getAddress().getPort());

      assertThat(size(settings)).isEqualTo(SIZE_IN_CLUSTER);
    }
  }

  @Test
  void theQuestionLogsInToTheJobsHttpProxy() throws IOException {
    wantsProxyLogin = true;
    settings.set("fs.s3a.proxy.username", "job");
    settings.set("fs.s3a.proxy.password", "secret");

    assertClusterAnswersBehindHttpProxy();
  }

  @Test
  void aNodeNamesItsClusterToAJobWithValidKeys(SharedCluster cluster) throws IOException {
    Configuration job = HadoopFiles.withConnector(HadoopFiles.s3a(cluster.describe()), seeds);

    try (var files = HadoopFiles.open(bucket, job)) {
      assertThat(size(files)).isEqualTo(SIZE_IN_CLUSTER);
      assertThat(HadoopFiles.s3Reads(files)).isZero();
    }
  }

  @Test
  void anOutageFailsOnlyJobsWhoseEndpointMayBeQuarrys() throws IOException {
    try (Socket deadNode = new Socket()) {
      deadNode.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      settings.set("fs.s3a.quarry.seeds", "127.0.0.1:" + deadNode.getLocalPort());
      settings.set("fs.s3a.quarry.retry.time", "0s");
      assertThat(size(settings)).isEqualTo(SIZE_IN_STORE);

      statusOfAnswer = 503;

      assertThatThrownBy(() -> size(settings)).hasMessageContaining("UNAVAILABLE");
    }
  }

  private long sizeWithSiteFile(Configuration job, URL folder) throws IOException {
    ClassLoader usual = Thread.currentThread().getContextClassLoader();
    try (var withSite = new URLClassLoader(new URL[] {folder}, usual)) {
      Thread.currentThread().setContextClassLoader(withSite);
      return size(job);
    } finally {
      Thread.currentThread().setContextClassLoader(usual);
    }
  }

  private long size(Configuration job) throws IOException {
    try (FileSystem files = HadoopFiles.open(bucket, job)) {
      return size(files);
    }
  }

  private static long size(FileSystem files) throws IOException {
    return files.getFileStatus(new Path("/" + KEY)).getLen();
  }
}
