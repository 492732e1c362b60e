package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.WriteResult;

/** A cluster made and run by the commands in docs/operations/deploying.md, with TLS on loopback. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class SecureClusterTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String STAT = "{\"bucket\": \"photos\", \"key\": \"first\"}";
  private static final String PUT =
      "{\"bucket\": \"photos\", \"key\": \"posted\", \"size\": 1, \"etag\": \"e\"}";

  private SecureCluster cluster;

  @BeforeAll
  void start(@TempDir Path temp) throws IOException {
    cluster = new SecureCluster(temp);
    try (QuarryClient admin = cluster.client("admin")) {
      admin.createBucket("photos");
      admin.put("photos", PutOp.of("first", 1, "e"));
      admin.at(cluster.listener()).stat("photos", "first");
      assertThat(admin.admin().status(cluster.listener()).getAddress())
          .isEqualTo(cluster.listener());
    }
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void eachRoleMayDoWhatItSaysAndNoMore() throws Exception {
    cluster.credentials("add", "reader", "--role", "read");
    cluster.credentials("add", "writer", "--role", "write");
    try (QuarryClient reader = cluster.client("reader");
        QuarryClient writer = cluster.client("writer");
        QuarryClient listener = cluster.client("listener")) {
      writer.put("photos", PutOp.of("second", 2, "e"));
      assertThat(reader.stat("photos", "second").exists()).isTrue();
      assertDenied(() -> reader.delete("photos", "second"));
      assertDenied(() -> writer.admin().removeVoter("voter-1"));
      assertDenied(() -> listener.admin().removeVoter("voter-1"));
    }
    assertThat(cluster.post("stat", STAT, cluster.token("reader")).statusCode()).isEqualTo(200);
    assertThat(cluster.post("put", PUT, cluster.token("reader")).statusCode()).isEqualTo(403);
    assertThat(cluster.post("put", PUT, cluster.token("writer")).statusCode()).isEqualTo(200);
  }

  @Test
  void aCallerThatOffersBothVersionsOfHttpGetsTheOneWithoutALimitOnStreams() throws Exception {
    assertThat(cluster.post("stat", STAT, cluster.token("admin")).version())
        .isEqualTo(HttpClient.Version.HTTP_1_1);
  }

  @Test
  void aTenantThatWatchesAnothersBucketIsRefused() {
    cluster.credentials("add", "watcher", "--role", "read", "--bucket", "own");

    assertThat(cluster.as("watcher", "watch", "own", "--limit", 0).code()).isZero();
    assertThat(cluster.as("watcher", "watch", "photos", "--limit", 0).code()).isEqualTo(7);
  }

  @Test
  void aCursorInsideAnEntryIsRefusedWithACredentialForOtherBuckets() throws IOException {
    cluster.credentials("add", "ours", "--role", "read", "--bucket", "shared");
    cluster.credentials("add", "alike", "--role", "write", "--bucket", "shared");
    long before;
    try (QuarryClient admin = cluster.client("admin")) {
      admin.createBucket("shared");
      admin.createBucket("hidden");
      before = admin.readIndex();
      admin.batch("hidden", List.of(PutOp.of("h1", 1, "e"), PutOp.of("h2", 1, "e")));
      admin.batch("shared", List.of(PutOp.of("s1", 1, "e"), PutOp.of("s2", 1, "e")));
    }
    String admins = watch("admin", "hidden/h1", before).json().path("cursor").asText();
    String tenants = watch("ours", "shared/s1", before).json().path("cursor").asText();

    for (Cli.Run run : List.of(watch("ours", "", admins), watch("admin", "", tenants))) {
      assertThat(run.code()).as(run.out()).isEqualTo(2);
      assertThat(run.err()).contains("credential for other buckets");
    }
    assertThat(watch("admin", "", admins).out()).contains("\"h2\"").hasLineCount(1);
    assertThat(watch("alike", "", tenants).out()).contains("\"s2\"").hasLineCount(1);
    assertThat(watch("ours", "", admins.replace("+1", "")).out()).contains("\"s1\"", "\"s2\"");

    for (Cli.Run run :
        List.of(watch("ours", "", unscoped(admins)), watch("admin", "", unscoped(tenants)))) {
      assertThat(run.code()).as(run.out()).isEqualTo(2);
      assertThat(run.err()).contains("--same-buckets");
    }
    Cli.Run vouched =
        cluster.as(
            "ours", "watch", "--after", unscoped(tenants), "--same-buckets", "--limit=1", "--json");
    assertThat(vouched.out()).contains("\"s2\"").hasLineCount(1);
  }

  /** Returns the cursor of an entry's first line as release 0.3.0 prints it. */
  private static String unscoped(String token) {
    Cursor at = Cursor.parse(token);
    return new Cursor(at.clusterId(), at.historyId(), at.index(), at.hash()).token() + "+1";
  }

  private Cli.Run watch(String name, String target, Object after) {
    return cluster.as(
        name, "watch", target, "--after", after, "--trust-index", "--limit", 1, "--json");
  }

  @Test
  void aNodeThatIsAddedLaterAnswersToTheListenersNamesUnlessGivenItsOwn() throws Exception {
    cluster.credentials("renew", "listener", "--host", "meta.test");
    Object[] addVoter = {
      "credentials",
      "add",
      cluster.folder(""),
      "voter-8",
      "--role=voter",
      "--address=eight.test:7100"
    };
    assertThat(cluster.as("admin", addVoter).code()).isZero();
    cluster.credentials("add", "east", "--role", "listener");
    cluster.credentials("add", "west", "--role", "listener", "--host", "west.test");

    assertThat(hostsOf("voter-8")).contains("eight.test", "meta.test");
    assertThat(hostsOf("east")).contains("meta.test");
    assertThat(hostsOf("west")).contains("west.test").doesNotContain("meta.test");
  }

  private Stream<String> hostsOf(String name) throws Exception {
    return new CredentialFolder(cluster.folder(name))
        .certificate().getSubjectAlternativeNames().stream().map(host -> host.get(1).toString());
  }

  @Test
  void aWriteSessionIsOneCredentialsAndAChangeNamesWhoMadeIt() throws Exception {
    cluster.credentials("add", "ann", "--role", "write");
    cluster.credentials("add", "bob", "--role", "write");
    try (QuarryClient ann = cluster.client("ann");
        QuarryClient bob = cluster.client("bob")) {
      Request.Builder request = Request.newBuilder();
      request.getWriteBuilder().getOpenSessionBuilder();
      long session = WriteResult.parseFrom(ann.send(request.build()).join().getBody()).getSession();
      request
          .setSender("ann")
          .setCaller("ann")
          .getWriteIdBuilder()
          .setSession(session)
          .setSequence(1);
      request
          .getWriteBuilder()
          .setBucket("photos")
          .getPutBuilder()
          .getRecordBuilder()
          .setKey(copyFromUtf8("anns"));

      assertThat(bob.send(request.build()).join().getError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
      ChangeStream changes = ann.changesAfter(ann.cursor());
      assertThat(ann.send(request.build()).join().getError()).isEqualTo(ErrorCode.OK);
      assertThat(cluster.post("put", PUT, cluster.token("bob")).statusCode()).isEqualTo(200);

      assertThat(changes.next(Duration.ZERO))
          .flatExtracting(ChangeEntry::getChangesList)
          .extracting(Change::getBy)
          .containsExactly("ann", "bob");
    }
  }

  @Test
  void noReadIsAnsweredInTheClearOrWithoutCredentials() throws Exception {
    try (QuarryClient plain =
        QuarryClient.builder(List.of(cluster.listener())).timeout(Duration.ofSeconds(1)).build()) {
      assertThatThrownBy(() -> plain.stat("photos", "first"))
          .isInstanceOf(UnavailableException.class);
    }
    // PlaintextProbesTest covers the HTTP port, which answers its two probes in the clear.
    for (int offset : new int[] {0, 2}) {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), cluster.listenerPort() + offset)) {
        socket.getOutputStream().write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .doesNotContain("HTTP");
      }
    }
    HttpResponse<String> refused = cluster.post("stat", STAT, "guess");
    assertThat(refused.statusCode()).isEqualTo(401);
  }

  @Test
  void onlyAVotersOwnCredentialMaySpeakAsThatVoter() throws IOException {
    assertThat(cluster.greet("listener", "listener-99").getRefusal()).isEmpty();
    assertThat(cluster.greet("listener", "voter-2").getRefusal()).contains("cannot speak as");
    assertThat(cluster.greet("voter-3", "voter-2").getRefusal()).contains("cannot speak as");
    assertThat(cluster.greet("admin", "listener-99").getRefusal()).contains("cannot speak as");
  }

  @Test
  void ledgerviewRefusesACredentialThatSeesOnlySomeBuckets(@TempDir Path temp) {
    cluster.credentials("add", "partial", "--role", "read", "--bucket", "photos");
    Path database = temp.resolve("views.db");
    Path credential = cluster.folder("partial");
    Cli.Run run =
        Cli.PLAIN.run(
            "ledgerview",
            "run",
            "--database",
            database,
            "--credentials",
            credential,
            "-s",
            cluster.listener());
    assertThat(run.err()).contains("only some buckets");
    assertThat(database).doesNotExist();
  }

  @Test
  void aRevocationReachesAListenerAndEndsItsOpenConnections() throws Exception {
    cluster.credentials("add", "leaver", "--role", "read");
    String token = cluster.token("leaver");
    try (QuarryClient leaver = cluster.client("leaver")) {
      var atListener = leaver.at(cluster.listener());
      assertThat(atListener.stat("photos", "first").exists()).isTrue();
      assertThat(cluster.post("stat", STAT, token).statusCode()).isEqualTo(200);
      Path admin = cluster.folder("admin");
      cluster.credentials("revoke", "leaver", "--credentials", admin, "-s", cluster.listener());
      await().atMost(PATIENCE).until(() -> cluster.post("stat", STAT, token).statusCode() == 401);
      assertThatThrownBy(() -> atListener.withTimeout(Duration.ofSeconds(2)).readIndex())
          .isInstanceOf(QuarryException.class);
    }
    assertThat(cluster.greet("leaver", "").getRefusal()).contains("revoked");
    assertThat(cluster.credentials("list")).containsPattern("leaver +read +revoked");
    assertThat(cluster.logs()).doesNotContain(token.substring(token.indexOf('.') + 1));
  }

  @Test
  void aRenewedCertificateIsServedWithoutARestart() throws Exception {
    try (QuarryClient admin = cluster.client("admin")) {
      admin.readIndex();
      assertThat(cluster.askS3("photos.meta.test")).contains("--host NAME");
      cluster.credentials("renew", "--days", 500, "--host", "meta.test");
      Path file = cluster.folder("listener").resolve(CredentialFolder.CERTIFICATE_FILE);
      Files.write(cluster.listenerCopy().resolve(file.getFileName()), Files.readAllBytes(file));
      var session = cluster.post("put", PUT, cluster.token("admin")).sslSession().orElseThrow();
      assertThat(session.getPeerCertificates()[0])
          .isEqualTo(new CredentialFolder(cluster.folder("listener")).certificate());
      assertThat(admin.stat("photos", "posted").exists()).isTrue();
      assertThat(cluster.askS3("photos.meta.test")).contains("must be signed");
    }
  }

  @Test
  void aNodeWithoutCredentialsRefusesToListenBeyondLoopback(@TempDir Path temp) throws IOException {
    Path config = temp.resolve("node.json");
    Files.writeString(
        config,
        """
        {"version": 1, "id": "l", "role": "listener", "clusterId": "c", "dataDir": "data",
         "listen": "0.0.0.0:%d", "voters": [{"id": "", "address": "%s"}]}\
        """
            .formatted(cluster.listenerPort(), cluster.listener()));
    assertThat(Cli.PLAIN.run("node", "--config", config).err()).contains("loopback only");
    assertThat(temp.resolve("data")).doesNotExist();
  }

  private static void assertDenied(Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ACCESS_DENIED));
  }
}
