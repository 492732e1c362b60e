package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;
import static quarry.meta.acceptance.NamedCluster.VOTERS;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.Disk;

/** Nodes are known by their ids, wherever they are. */
@Tag("slow")
class AddressesTest {
  private static final String[] FIRST = {"127.0.0.11", "127.0.0.12", "127.0.0.13"};
  private static final String[] SECOND = {"127.0.0.21", "127.0.0.22", "127.0.0.23"};
  private static final String[] NAMES = {"one.test", "two.test", "three.test"};

  @TempDir private Path dir;

  @Test
  void votersSwapThenOneMovesThenAll() throws IOException {
    try (NamedCluster cluster = new NamedCluster(dir, FIRST)) {
      startVoters(cluster, FIRST);
      try (QuarryClient client = cluster.client(cluster.at(FIRST[2]))) {
        client.createBucket("before");
        cluster.kill("voter-1");
        cluster.kill("voter-2");
        startAt(cluster, "voter-1", FIRST[1]);
        startAt(cluster, "voter-2", FIRST[0]);
        client.createBucket("swapped");
        awaitVotersAt(cluster, FIRST[1], FIRST[0], FIRST[2]);

        cluster.kill("voter-3");
        startAt(cluster, "voter-3", "127.0.0.14");
        awaitVotersAt(cluster, FIRST[1], FIRST[0], "127.0.0.14");
        Lead.moveTo(client.admin(), "voter-3");
        client.createBucket("one-moved");
      }

      VOTERS.forEach(cluster::kill);
      for (int i = 0; i < VOTERS.size(); i++) {
        cluster.configure(VOTERS.get(i), settings -> listVoters(cluster, settings));
        startAt(cluster, VOTERS.get(i), SECOND[i]);
      }
      try (QuarryClient client = cluster.client(cluster.at(SECOND[0]))) {
        client.createBucket("all-moved");
        assertThat(client.listBuckets("")).hasSize(4);
      }
      awaitVotersAt(cluster, SECOND);
    }
  }

  @Test
  void aVoterRunsAsOneProcess() throws Exception {
    try (NamedCluster cluster = new NamedCluster(dir, FIRST)) {
      startVoters(cluster, FIRST);
      cluster.kill("voter-1");
      Path copy = cluster.folder("copy");
      List<String> cp = List.of("cp", "-a", cluster.folder("voter-1").toString(), copy.toString());
      assertThat(cluster.spawn("cp", cp).waitFor()).isZero();
      cluster.start("voter-1", FIRST[0]);
      cluster.awaitReady(FIRST[0]);
      String moved = cluster.at(SECOND[0]);
      cluster.configure("copy", settings -> settings.put("listen", moved).put("advertise", moved));
      cluster.configure("copy", settings -> listVoters(cluster, settings));
      List<String> runCopy = Commands.small("node", "--config", copy + "/node.json", "--moved");

      // Only its log knows where the original is.
      assertThat(cluster.spawn("copy", runCopy).waitFor()).isNotZero();
      assertThat(cluster.log("copy"))
          .contains("voter-1 is already running at " + cluster.at(FIRST[0]));

      // The original has never heard of the copy's address, so it is for the others to refuse.
      cluster.kill("voter-1");
      cluster.spawn("copy", runCopy);
      cluster.awaitReady(SECOND[0]);
      cluster.start("voter-1", FIRST[0]);
      await()
          .atMost(PATIENCE)
          .until(() -> cluster.log("voter-1").contains("voter-1 is already running at " + moved));
      try (QuarryClient client = cluster.client(moved)) {
        client.createBucket("bucket");
        assertThat(client.at(moved).statBucket("bucket")).isPresent();
        assertThat(client.admin().status(cluster.at(FIRST[0])).getReady()).isFalse();
      }

      cluster.kill("copy");
      cluster.awaitReady(FIRST);
    }
  }

  @Test
  void aRetiredMachineTakesAVotersPlaceOnlyOnceThatIsVouchedFor() throws Exception {
    try (NamedCluster cluster = new NamedCluster(dir, FIRST)) {
      Path retired = cluster.folder("retired");
      List<String> cp =
          List.of("cp", "-a", cluster.folder("voter-1").toString(), retired.toString());
      assertThat(cluster.spawn("cp", cp).waitFor()).isZero();
      startVoters(cluster, FIRST);
      cluster.kill("voter-1");
      startAt(cluster, "voter-1", SECOND[0]);
      awaitVotersAt(cluster, SECOND[0], FIRST[1], FIRST[2]);
      VOTERS.forEach(cluster::kill);
      cluster.start("voter-2", FIRST[1]);
      cluster.start("voter-3", FIRST[2]);

      cluster.spawn("retired", Commands.small("node", "--config", retired + "/node.json"));
      await()
          .atMost(PATIENCE)
          .until(() -> cluster.log("retired").contains("voter-1 has moved from"));

      cluster.kill("retired");
      cluster.spawn(
          "retired", Commands.small("node", "--config", retired + "/node.json", "--moved"));
      cluster.awaitReady(FIRST);
    }
  }

  @Test
  void aRunningVoterListensWhereItsNameNowPoints() throws Exception {
    try (NamedCluster cluster = new NamedCluster(dir, NAMES)) {
      for (int i = 0; i < NAMES.length; i++) {
        cluster.name(NAMES[i], FIRST[i]);
        cluster.start(VOTERS.get(i), NAMES[i]);
      }
      cluster.awaitReady(FIRST);

      cluster.name(NAMES[0], SECOND[0]);

      cluster.awaitReady(SECOND[0]);
    }
  }

  @Test
  void aLocalClusterStartsWithoutAVoterThatWasRemoved() throws Exception {
    ClusterSpec spec =
        new ClusterSpec(dir.resolve("local"))
            .voters(3)
            .listeners(0)
            .basePort(LoopbackPorts.findFree(30))
            .small()
            .withoutLedgerview();
    try (LocalCluster first = LocalCluster.start(spec)) {
      Cli.PLAIN.ok(
          "voter", "remove", "voter-1", "--seeds", first.describe().node("voter-2").address());
    }
    LocalCluster again = LocalCluster.start(spec);
    try {
      assertThat(again.awaitLeader().id()).isNotEqualTo("voter-1");
    } finally {
      again.discard();
    }
  }

  @Test
  void aListenerWithNoDataAndADeadSeedFindsTheNodesThatItKnew() throws Exception {
    try (NamedCluster cluster = new NamedCluster(dir, FIRST)) {
      startVoters(cluster, FIRST);
      cluster.startListener("other", "127.0.0.32", cluster.at(FIRST[0]));
      cluster.startListener("away", "127.0.0.31", cluster.at(FIRST[0]));
      Path contacts = dir.resolve("away/quarry-meta.contacts");
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> assertThat(contacts).content(ISO_8859_1).contains("127.0.0.32"));
      cluster.kill("away");
      // As after a kill during its first copy, neither part names a voter.
      Disk.deleteTree(dir.resolve("away/log"));
      Disk.deleteTree(dir.resolve("away/state"));
      String[] places = FIRST.clone();
      for (int i = 0; i < VOTERS.size(); i++) {
        cluster.kill(VOTERS.get(i));
        places[i] = SECOND[i];
        startAt(cluster, VOTERS.get(i), SECOND[i]);
        awaitVotersAt(cluster, places);
        cluster.awaitReady("127.0.0.32");
      }

      cluster.startListener("away", "127.0.0.31", cluster.at(FIRST[0]));

      cluster.awaitReady("127.0.0.31");
    }
  }

  @Test
  void listenersFromOneFolderOrOneAddressAreToldApart() throws Exception {
    try (NamedCluster cluster = new NamedCluster(dir, FIRST)) {
      startVoters(cluster, FIRST);
      String seed = cluster.at(FIRST[0]);
      cluster.startListener("moved", SECOND[0], seed);
      cluster.awaitReady(SECOND[0]);
      cluster.kill("moved");
      List<String> copy = List.of("cp", "-a", dir + "/moved", dir + "/copy");
      assertThat(cluster.spawn("cp", copy).waitFor()).isZero();

      cluster.startListener("new", SECOND[0], seed);
      cluster.startListener("moved", SECOND[1], seed);
      cluster.startListener("copy", SECOND[2], seed);

      cluster.awaitReady(SECOND);
      try (QuarryClient client = cluster.client(seed)) {
        await()
            .atMost(PATIENCE)
            .untilAsserted(
                () ->
                    assertThat(client.admin().directory().getListenersList())
                        .extracting(NodeAddress::getAddress)
                        .containsExactlyInAnyOrder(
                            cluster.at(SECOND[0]), cluster.at(SECOND[1]), cluster.at(SECOND[2])));
        client.createBucket("bucket");
        for (String ip : SECOND) {
          assertThat(client.at(cluster.at(ip)).statBucket("bucket")).isPresent();
        }
      }
    }
  }

  /** The program's JVM never forgets what a name first stood for. */
  @Test
  void aRollingRestartOntoNewAddressesFailsNoCall() throws Exception {
    try (NamedCluster cluster = new NamedCluster(dir, NAMES)) {
      for (int i = 0; i < VOTERS.size(); i++) {
        cluster.start(VOTERS.get(i), FIRST[i]);
      }
      await()
          .atMost(PATIENCE)
          .until(() -> VOTERS.stream().allMatch(id -> cluster.log(id).contains("UnknownHost")));
      cluster.startListener("listener", "own.test", cluster.at(NAMES[1]));
      await().atMost(PATIENCE).until(() -> cluster.log("listener").contains("until its name"));
      cluster.name("own.test", "127.0.0.31");
      for (int i = 0; i < VOTERS.size(); i++) {
        // One address where nobody is, and one where another voter is.
        cluster.name(NAMES[i], "127.0.0.99", FIRST[(i + 1) % FIRST.length], FIRST[i]);
      }
      cluster.awaitReady(FIRST);
      Process program =
          cluster.spawn(
              "program",
              List.of(
                  System.getProperty("java.home") + "/bin/java",
                  "-Dsun.net.inetaddr.ttl=-1",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Caller.class.getName(),
                  cluster.folder("admin").toString(),
                  cluster.at("nowhere.test"),
                  cluster.at(NAMES[0])));

      for (int i = 0; i < VOTERS.size(); i++) {
        awaitCalls(cluster, program);
        cluster.kill(VOTERS.get(i));
        cluster.name(NAMES[i], SECOND[i]);
        cluster.start(VOTERS.get(i), SECOND[i]);
        cluster.awaitReady(SECOND[i]);
      }
      awaitCalls(cluster, program);
      cluster.awaitReady("127.0.0.31");
    }
  }

  @Test
  void aVoterMovesAndOneOfThePreviousReleaseFollows() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 3, 0)) {
      cluster.stop("voter-2");
      cluster.start("voter-2", Build.NEW);
      cluster.awaitReady("voter-2");
      Lead.moveTo(cluster.client.admin(), "voter-2");
      cluster.stop("voter-1");
      ClusterFile.Node moving = cluster.file.node("voter-1");
      String address = moving.address().replace("127.0.0.1", SECOND[0]);
      Path config = Path.of(moving.command().get(moving.command().indexOf("--config") + 1));
      JsonMapper json = new JsonMapper();
      ObjectNode settings = json.readValue(config.toFile(), ObjectNode.class);
      json.writeValue(config.toFile(), settings.put("listen", address).put("advertise", address));

      cluster.start("voter-1", Build.NEW);

      await()
          .atMost(PATIENCE)
          .ignoreExceptionsInstanceOf(QuarryException.class)
          .untilAsserted(
              () -> {
                assertThat(cluster.client.admin().status(address).getReady()).isTrue();
                assertThat(cluster.status("voter-3").getVoters(0).getAddress()).isEqualTo(address);
              });
      Lead.moveTo(cluster.client.admin(), "voter-3");
      cluster.stop("voter-2");
      cluster.client.createBucket("needs-the-moved-voter");
    }
  }

  /** Writes and reads back, with a dot for each round, until a call fails. */
  static final class Caller {
    private Caller() {}

    public static void main(String[] args) throws IOException {
      QuarryClient client =
          QuarryClient.builder(List.of(args[1], args[2])).credentials(Path.of(args[0])).build();
      client.createBucket("bucket");
      for (long size = 0; ; size++) {
        client.put("bucket", PutOp.of("key", size, "e"));
        assertThat(client.stat("bucket", "key").object().orElseThrow().size()).isEqualTo(size);
        System.out.print('.');
        System.out.flush();
      }
    }
  }

  private static void awaitCalls(NamedCluster cluster, Process program) {
    int before = cluster.log("program").length();
    await()
        .atMost(PATIENCE)
        .until(() -> !program.isAlive() || cluster.log("program").length() > before + 1000);
    assertThat(cluster.log("program")).doesNotContain("Exception", "Error");
    assertThat(program.isAlive()).isTrue();
  }

  private static void startVoters(NamedCluster cluster, String... ips) throws IOException {
    for (int i = 0; i < ips.length; i++) {
      cluster.start(VOTERS.get(i), ips[i]);
    }
    cluster.awaitReady(ips);
  }

  private static void startAt(NamedCluster cluster, String voter, String ip) throws IOException {
    cluster.configure(voter, settings -> settings.put("advertise", cluster.at(ip)));
    cluster.start(voter, ip);
  }

  private static void listVoters(NamedCluster cluster, ObjectNode settings) {
    var voters = settings.putArray("voters");
    for (int i = 0; i < VOTERS.size(); i++) {
      voters.addObject().put("id", VOTERS.get(i)).put("address", cluster.at(SECOND[i]));
    }
  }

  /** Until the log, and so every voter's configuration, has these addresses. */
  private static void awaitVotersAt(NamedCluster cluster, String... ips) throws IOException {
    cluster.awaitReady(ips);
    for (String voter : VOTERS) {
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(NodeConfig.read(cluster.folder(voter).resolve("node.json")).voters())
                      .extracting(peer -> peer.address())
                      .containsExactly(cluster.at(ips[0]), cluster.at(ips[1]), cluster.at(ips[2])));
    }
  }
}
