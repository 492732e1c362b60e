package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/**
 * Strangers and one tenant send a small listener random and malformed input on all three ports.
 * Another caller must be served throughout, and the memory must come back afterwards.
 */
@Tag("slow")
class BadInputTest {
  private static final long FIRST_SEED = Long.getLong("input.first", 0);
  private static final int SEEDS = Integer.getInteger("input.seeds", 600);
  private static final int OPEN_CONNECTIONS = 400;
  private static final String NODE = "listener";
  private static final BudgetLimits BUDGET = BudgetLimits.of(256 << 20, 4096);

  private final ArrayDeque<Socket> open = new ArrayDeque<>();
  private final SecureCluster cluster;

  BadInputTest(@TempDir Path temp) throws IOException {
    cluster =
        new SecureCluster(
            temp,
            MixedCluster.Build.NEW,
            _ -> List.of("env", "JDK_JAVA_OPTIONS=-XX:NativeMemoryTracking=summary"));
  }

  @BeforeEach
  void addTheTenant() throws IOException {
    cluster.credentials("add", "tenant", "--role", "read", "--bucket", RandomInput.BUCKET);
    try (QuarryClient admin = cluster.client("admin")) {
      admin.createBucket(RandomInput.BUCKET);
      admin.put(RandomInput.BUCKET, PutOp.of("k", 1, "e"));
    }
    cluster.awaitReady(NODE);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void randomInputHarmsNoOtherCallerAndLeavesNothingBehind() throws Exception {
    long heap = liveHeapBytes();
    long direct = directBytes();
    SSLSocketFactory tls = cluster.jdkTls("tenant").getSocketFactory();
    String token = cluster.token("tenant");

    assertOthersAreServedDuring(
        () -> {
          for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            RandomInput random = new RandomInput(seed);
            int port = random.below(3);
            RandomHttp http = new RandomHttp(random, port == 2, token);
            byte[] input =
                port == 0
                    ? random.nativeFrames()
                    : random.oneIn(3) ? http.version1() : http.version2();
            send(tls, cluster.listenerPort() + port, input, random.oneIn(2));
            assertThat(cluster.process(NODE).isAlive()).as("alive after seed %d", seed).isTrue();
          }
          closeAllBut(0);
          return null;
        });

    await()
        .atMost(MixedCluster.PATIENCE)
        .until(() -> get("/metrics").body().contains("quarry_meta_budget_used_bytes 0.0\n"));
    await()
        .atMost(MixedCluster.PATIENCE)
        .untilAsserted(() -> assertThat(liveHeapBytes() - heap).isLessThan(BUDGET.replyBytes()));
    // Netty's pools keep some of what they have needed.
    assertThat(directBytes() - direct).isLessThan(BUDGET.bytes());
    assertThat(cluster.logs()).doesNotContain("An HTTP request failed", "LEAK", "OutOfMemoryError");
  }

  private void assertOthersAreServedDuring(Callable<?> input) throws Exception {
    FutureTask<?> sending = new FutureTask<>(input);
    Thread.ofPlatform().daemon().start(sending);
    try (NativeSocket socket =
            new NativeSocket(cluster.jdkTls("admin").getSocketFactory(), cluster.listener());
        HttpClient http = HttpClient.newBuilder().sslContext(cluster.jdkTls("admin")).build()) {
      Stat stat =
          Stat.newBuilder()
              .setBucket(RandomInput.BUCKET)
              .setKey(ByteString.copyFromUtf8("k"))
              .build();
      HttpRequest ready = to("/readyz").build();
      HttpRequest jsonStat =
          to("/v1/stat")
              .headers(
                  "Content-Type",
                  "application/json",
                  "Authorization",
                  "Bearer " + cluster.token("admin"))
              .POST(HttpRequest.BodyPublishers.ofString("{\"bucket\":\"own\",\"key\":\"k\"}"))
              .build();
      do {
        assertServed(() -> socket.ask(Request.newBuilder().setStat(stat)).getMessage());
        assertServed(() -> refusalOf(http, jsonStat));
        assertServed(() -> refusalOf(http, ready));
      } while (!sending.isDone());
      sending.get();
    } catch (IOException e) {
      throw new AssertionError(cluster.logs(), e);
    } finally {
      sending.cancel(true);
    }
  }

  /**
   * No refusal may be for want of room. On a busy machine a listener can pass its lag limit, and
   * only such a refusal is followed by another try.
   */
  private static void assertServed(Callable<String> refusalOfCall) throws Exception {
    long giveUpAt = System.nanoTime() + MixedCluster.PATIENCE.toNanos();
    for (String refusal = refusalOfCall.call();
        !refusal.isEmpty();
        refusal = refusalOfCall.call()) {
      assertThat(refusal).doesNotContain("memory", "too many");
      assertThat(System.nanoTime() - giveUpAt).as(refusal).isNegative();
    }
  }

  private static String refusalOf(HttpClient http, HttpRequest request)
      throws IOException, InterruptedException {
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isIn(200, 503);
    return response.statusCode() == 200 ? "" : response.body();
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(URI.create("https://" + cluster.httpAddress(NODE) + path));
  }

  /** Opens a connection, and leaves it open. The node may stop reading it, or close it. */
  private void send(SSLSocketFactory tls, int port, byte[] input, boolean readsReplies)
      throws IOException, InterruptedException {
    Socket plain = new Socket(InetAddress.getLoopbackAddress(), port);
    plain.setTcpNoDelay(true);
    open.add(plain);
    CountDownLatch sent = new CountDownLatch(1);
    Thread.startVirtualThread(
        () -> {
          try {
            Socket socket = tls.createSocket(plain, "127.0.0.1", plain.getPort(), false);
            socket.getOutputStream().write(input);
            sent.countDown();
            if (readsReplies) {
              socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            }
          } catch (IOException closed) {
            sent.countDown();
          }
        });
    var _ = sent.await(1, SECONDS);
    closeAllBut(OPEN_CONNECTIONS);
  }

  private void closeAllBut(int newest) throws IOException {
    while (open.size() > newest) {
      open.remove().close();
    }
  }

  private HttpResponse<String> get(String page) throws IOException, InterruptedException {
    return cluster.get(NODE, page, cluster.token("admin"));
  }

  private long liveHeapBytes() throws IOException {
    return askJvm("GC.class_histogram", "Total +\\d+ +(\\d+)");
  }

  private long directBytes() throws IOException {
    return askJvm("VM.native_memory", "Other \\(reserved=\\d+KB, committed=(\\d+)KB") << 10;
  }

  private long askJvm(String command, String number) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process asking =
        new ProcessBuilder(
                jcmd,
                "-J-Dsun.tools.attach.attachTimeout=" + MixedCluster.PATIENCE.toMillis(),
                Long.toString(cluster.process(NODE).pid()),
                command)
            .redirectErrorStream(true)
            .start();
    String answer = new String(asking.getInputStream().readAllBytes(), UTF_8);
    Matcher found = Pattern.compile(number).matcher(answer);
    assertThat(found.find()).as(answer).isTrue();
    return Long.parseLong(found.group(1));
  }
}
