package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Revocations;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.security.Authority;
import quarry.meta.security.AuthorityChange;
import quarry.meta.security.Role;

/** What a node's credential is worth once it is revoked, and what the commands may touch. */
@Tag("slow")
class RevokedNodeTest {
  private static final PutOp PUT = PutOp.of("k", 1, "e");
  private static final Duration SHORT = Duration.ofSeconds(3);

  @TempDir Path temp;
  private SecureCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new SecureCluster(temp);
    for (String node : SecureCluster.NODES) {
      cluster.awaitReady(node);
    }
    assertThat(cluster.as("admin", "mb", "photos").code()).isZero();
    cluster.credentials("add", "writer", "--role", "write");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void noClientBelievesARevokedVoterOrAListenerThatSaysItLeads() throws IOException {
    try (PosingNode listener = pose("listener");
        PosingNode voter = pose("voter-3");
        QuarryClient running = cluster.client("writer")) {
      assertRefusesToWrite(listener, "no voter's certificate");
      running.put("photos", PUT);

      cluster.kill("voter-3");
      assertThat(credentials("revoke", "voter-3", "--not-leaked").code()).isZero();
      assertRefusesToWrite(voter, "revoked");
      await()
          .atMost(MixedCluster.PATIENCE)
          .untilAsserted(
              () -> {
                running.admin().directory();
                assertThatThrownBy(() -> running.admin().status(voter.address()))
                    .hasMessageContaining("revoked");
              });

      Files.delete(cluster.folder("writer").resolve(Revocations.FILE));
      try (QuarryClient withOldFolder = client(voter.address(), cluster.address("voter-1"))) {
        // Until a valid seed has greeted it, nothing can tell a client of the revocation.
        withOldFolder.admin().status(cluster.address("voter-1"));
        withOldFolder.put("photos", PutOp.of("later", 1, "e"));
      }
      assertThat(cluster.as("admin", "stat", "photos/later").code()).isZero();
      assertThat(voter.confirmedWrites() + listener.confirmedWrites()).isZero();
    }
  }

  @Test
  void oneValidSeedKeepsAReaderWithAnOldFolderFromAllRevokedOnes() throws IOException {
    try (QuarryClient writer = cluster.client("writer")) {
      writer.put("photos", PUT);
    }
    try (PosingNode a = pose("voter-3");
        PosingNode b = pose("voter-3");
        PosingNode c = pose("voter-3")) {
      cluster.kill("voter-3");
      assertThat(credentials("revoke", "voter-3", "--not-leaked").code()).isZero();
      Files.delete(cluster.folder("writer").resolve(Revocations.FILE));

      // Each reader begins with two seeds at random, which are both revoked half of the time.
      for (int i = 0; i < 12; i++) {
        try (QuarryClient reader =
            client(a.address(), b.address(), c.address(), cluster.address("voter-1"))) {
          assertThat(reader.stat("photos", "k").object().map(found -> found.etag())).contains("e");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderLeavesRevokedSeedsThoughTheValidOnesCountIsLost(boolean areNamed) throws IOException {
    withReadersOfRevokedSeeds(
        areNamed,
        new byte[0],
        5,
        reader ->
            await()
                .atMost(MixedCluster.PATIENCE)
                .ignoreExceptionsInstanceOf(QuarryException.class)
                .until(() -> reader.stat("photos", "k").object().isPresent()));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/count-of-revocations-is-unsigned.md",
      withExceptions = AssertionError.class)
  void aReaderLeavesRevokedSeedsThoughTheValidOnesCountIsWrong() throws IOException {
    withReadersOfRevokedSeeds(
        true,
        new byte[] {'Q', 0, 0, 0, 0},
        40,
        reader -> assertThat(reader.stat("photos", "k").object()).isPresent());
  }

  /**
   * The revoked seeds say that every key is missing. If the seeds name their history, half of the
   * readers begin with two of those. A reader greets all bare seeds.
   */
  private void withReadersOfRevokedSeeds(
      boolean areNamed, byte[] count, int readers, Consumer<QuarryClient> check)
      throws IOException {
    long history;
    try (QuarryClient writer = cluster.client("writer")) {
      writer.put("photos", PUT);
      history = writer.historyId();
    }
    String named = "history=" + Seeds.formatHistory(history);
    try (PosingNode a = poseAsEmpty(history);
        PosingNode b = poseAsEmpty(history);
        PosingNode c = poseAsEmpty(history);
        CountRelay valid = new CountRelay(cluster.address("voter-1"), count)) {
      cluster.kill("voter-3");
      assumeThat(credentials("revoke", "voter-3", "--not-leaked").code()).isZero();
      Files.delete(cluster.folder("writer").resolve(Revocations.FILE));
      for (int i = 0; i < readers; i++) {
        try (QuarryClient reader =
            areNamed
                ? client(named, a.address(), b.address(), c.address(), valid.address())
                : client(a.address(), b.address(), c.address(), valid.address())) {
          check.accept(reader);
        }
      }
    }
  }

  private PosingNode poseAsEmpty(long history) throws IOException {
    Reply missing = Replies.error(ErrorCode.NO_SUCH_KEY, "").toBuilder().setIndex(1).build();
    return new PosingNode(
        cluster.jdkTls("voter-3").getServerSocketFactory(),
        new Authority(cluster.folder("")).clusterId(),
        history,
        request -> request.hasStat() ? Optional.of(missing) : Optional.empty());
  }

  @Test
  void aClientThatARevokedVoterServesTakesUpAListThatIsCopiedToIt() throws IOException {
    try (PosingNode voter = pose("voter-3");
        QuarryClient running = client(voter.address())) {
      running.put("photos", PUT);

      cluster.kill("voter-3");
      assertThat(credentials("revoke", "voter-3", "--not-leaked").code()).isZero();

      await()
          .atMost(MixedCluster.PATIENCE)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> running.withTimeout(SHORT).put("photos", PUT))
                      .hasMessageContaining("revoked"));
    }
  }

  @Test
  void aClientLeavesARevokedVoterOnceItsValidSeedIsBack() throws IOException {
    try (PosingNode voter = pose("voter-3")) {
      cluster.kill("voter-3");
      assertThat(credentials("revoke", "voter-3", "--not-leaked").code()).isZero();
      Files.delete(cluster.folder("writer").resolve(Revocations.FILE));
      cluster.kill("voter-1");

      try (QuarryClient withOldFolder = client(voter.address(), cluster.address("voter-1"))) {
        withOldFolder.put("photos", PUT);
        cluster.start("voter-1", Build.NEW);
        cluster.awaitReady("voter-1");

        await()
            .atMost(MixedCluster.PATIENCE)
            .ignoreExceptionsInstanceOf(QuarryException.class)
            .until(
                () -> {
                  withOldFolder.withTimeout(SHORT).put("photos", PUT);
                  return cluster.as("admin", "stat", "photos/k").code() == 0;
                });
      }
    }
  }

  /** Only so can it learn that its parent is revoked. It forwards no write meanwhile. */
  @Test
  void aListenerKeepsAskingASilentSeedForRevocations() throws IOException {
    try (ServerSocket seed = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      seed.setSoTimeout(1000);
      cluster.kill("listener");
      cluster.startListener(
          Build.NEW, cluster.address("voter-1") + ",127.0.0.1:" + seed.getLocalPort());
      cluster.awaitReady("listener");

      for (int question = 0; question < 3; question++) {
        await()
            .atMost(MixedCluster.PATIENCE)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(() -> firstBytesAt(seed).equals("QREV?"));
      }
    }
  }

  private static String firstBytesAt(ServerSocket seed) throws IOException {
    try (Socket caller = seed.accept()) {
      caller.setSoTimeout(5000);
      return new String(caller.getInputStream().readNBytes(5), StandardCharsets.US_ASCII);
    }
  }

  @Test
  void aNodeCountsItsRevocationsWithoutAHandshake() throws IOException {
    assertThat(countAt("voter-1")).isZero();
    assertThat(credentials("revoke", "writer").code()).isZero();
    // The list also has a line that names its cluster.
    await().atMost(MixedCluster.PATIENCE).until(() -> countAt("voter-1") == 2);
  }

  @Test
  void anythingButTheWholeQuestionGetsNoCount() throws IOException {
    InetSocketAddress address = Addresses.parse(cluster.address("voter-1"));
    for (String garbage : List.of("QREV!", "QREV?QREV?", "qrev?", "GET / HTTP/1.1\r\n\r\n")) {
      try (Socket socket = new Socket(address.getHostString(), address.getPort())) {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(garbage.getBytes(StandardCharsets.US_ASCII));
        assertThat(socket.getInputStream().read()).as(garbage).isNotEqualTo('Q');
      }
    }
    assertThat(countAt("voter-1")).isZero();
  }

  private int countAt(String node) throws IOException {
    InetSocketAddress address = Addresses.parse(cluster.address(node));
    try (Socket socket = new Socket(address.getHostString(), address.getPort())) {
      socket.setSoTimeout(5000);
      socket.getOutputStream().write("QREV?".getBytes(StandardCharsets.US_ASCII));
      DataInputStream answer = new DataInputStream(socket.getInputStream());
      assertThat(answer.read()).isEqualTo('Q');
      return answer.readInt();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/clients-believe-revoked-node.md",
      withExceptions = AssertionError.class)
  void aClientWithAnOldFolderThatReachesOnlyARevokedVoterDoesNotBelieveIt() throws IOException {
    try (PosingNode voter = pose("voter-3")) {
      cluster.kill("voter-3");
      assumeThat(credentials("revoke", "voter-3", "--not-leaked").code()).isZero();
      Files.delete(cluster.folder("writer").resolve(Revocations.FILE));

      try (QuarryClient withOldFolder = client(voter.address())) {
        assertThatThrownBy(() -> withOldFolder.put("photos", PUT))
            .isInstanceOf(UnavailableException.class);
      }
    }
  }

  @Test
  void aClientThatWasRevokedWhileAwayIsDeniedAndDoesNotWait() throws IOException {
    assertThat(credentials("revoke", "writer").code()).isZero();

    try (QuarryClient revoked = cluster.client("writer")) {
      assertThatThrownBy(() -> revoked.put("photos", PUT))
          .isInstanceOfSatisfying(
              QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ACCESS_DENIED));
    }
  }

  @Test
  void revokingANodeNeedsARotationOrTheOperatorsWord() throws Exception {
    cluster.credentials("add", "edge", "--role", "listener");
    String derivable = cluster.token("writer");

    assertThat(credentials("revoke", "edge").err()).contains("--rotate", "Nothing was revoked");
    assertThat(cluster.credentials("list")).containsPattern("edge +listener +expires");
    assertThat(createBucket(derivable)).isEqualTo(200);

    assertThat(credentials("revoke", "edge", "--rotate").out()).contains("rotated");
    assertThat(createBucket(derivable)).isIn(401, 403);
    assertThat(cluster.folder("edge").resolve("access-keys.secret"))
        .content()
        .doesNotContain(Files.readString(cluster.folder("voter-1").resolve("access-keys.secret")));
  }

  @Test
  void aListenerThatIsRevokedWithoutARotationWritesNeitherForItselfNorForOthers() throws Exception {
    assertThat(credentials("revoke", "listener", "--not-leaked").code()).isZero();

    assertThat(cluster.as("listener", "mb", "more", "--timeout", "3").code()).isNotZero();
    String body = "{\"bucket\": \"more\"}";
    assertThat(
            cluster.post("listener", "create-bucket", body, cluster.token("writer")).statusCode())
        .isNotEqualTo(200);
    assertThat(createBucket(cluster.token("writer"))).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/revoked-nodes-folder-makes-keys.md",
      withExceptions = AssertionError.class)
  void aTokenThatAListenerCouldDeriveEndsEvenIfItsFolderIsSaidNotToHaveLeaked() throws Exception {
    String derivable = cluster.token("writer");
    assumeThat(credentials("revoke", "listener", "--not-leaked").code()).isZero();

    assertThat(createBucket(derivable)).isIn(401, 403);
  }

  @Test
  void anUntrueNotLeakedIsMendedByRevokingAgainWithARotation() throws Exception {
    String derivable = cluster.token("writer");
    assertThat(credentials("revoke", "listener", "--not-leaked").code()).isZero();

    assertThat(credentials("revoke", "listener", "--rotate").code()).isZero();

    assertThat(createBucket(derivable)).isIn(401, 403);
  }

  @Test
  void noClientBelievesAVoterOfAnotherClusterUnderTheSameAuthority() throws IOException {
    Authority other = Authority.create(temp.resolve("other"), "other");
    Path shared = cluster.folder("authority");
    AuthorityChange change = new AuthorityChange(other);
    change.trust(shared.resolve("ca.pem"), shared.resolve("key.pem"));
    change.issue(Duration.ofDays(1));
    Path stranger = other.add("voter-3", Role.VOTER, List.of(), Duration.ofDays(1));

    try (PosingNode voter = pose(stranger.toString())) {
      assertRefusesToWrite(voter, "another cluster's");
      assertThat(voter.confirmedWrites()).isZero();
    }
  }

  @Test
  void commandsTouchOnlyTheirOwnClusterAndLoseNothingOfEachOther() throws Exception {
    Path other = temp.resolve("other");
    Authority.create(other, "other");
    assertThat(cluster.as("admin", "credentials", "rotate", other).err())
        .contains("is of cluster", "Nothing was changed");
    assertThat(createBucket(cluster.token("writer"))).isEqualTo(200);

    List<String> names = IntStream.range(0, 6).mapToObj(i -> "tenant-" + i).toList();
    names.forEach(name -> cluster.credentials("add", name, "--role", "read"));
    List<Thread> commands =
        names.stream()
            .map(name -> Thread.ofPlatform().start(() -> credentials("revoke", name)))
            .toList();
    for (Thread command : commands) {
      command.join();
    }
    assertThat(new Authority(cluster.folder("")).issued())
        .filteredOn(Authority.Issued::revoked)
        .hasSameSizeAs(names);
  }

  @Test
  void aVoterThatStillRunsOnARevokedKeyIsNotCountedOn() throws IOException {
    cluster.moveLeadTo("voter-1");
    new Authority(cluster.folder("")).revoke("voter-3");
    String address = cluster.address("voter-3");
    assertThat(credentials("add", "voter-3", "--role", "voter", "--address", address).code())
        .isZero();
    cluster.kill("voter-2");

    assertThat(credentials("revoke", "writer").err())
        .contains("without voter-3", "Nothing was revoked");
  }

  private void assertRefusesToWrite(PosingNode node, String reason) throws IOException {
    try (QuarryClient client = client(node.address())) {
      await()
          .atMost(MixedCluster.PATIENCE)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> client.withTimeout(SHORT).put("photos", PUT))
                      .isInstanceOf(UnavailableException.class)
                      .hasMessageContaining(reason));
    }
  }

  private PosingNode pose(String name) throws IOException {
    return new PosingNode(cluster.jdkTls(name), new Authority(cluster.folder("")).clusterId());
  }

  private QuarryClient client(String... seeds) throws IOException {
    return QuarryClient.builder(List.of(seeds))
        .credentials(cluster.folder("writer"))
        .timeout(MixedCluster.PATIENCE)
        .build();
  }

  private Cli.Run credentials(String action, Object... arguments) {
    Stream<Object> command = Stream.of("credentials", action, cluster.folder(""));
    return cluster.as("admin", Stream.concat(command, Stream.of(arguments)).toArray());
  }

  private int createBucket(String token) throws IOException, InterruptedException {
    return cluster.post("voter-1", "create-bucket", "{\"bucket\": \"more\"}", token).statusCode();
  }
}
