package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.security.Authority;
import quarry.meta.security.Role;

/** A command's exit code tells whether it did all of its work, a part, or nothing. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class PartlyDoneTest {
  private static final int PARTLY_DONE = 8;

  private final SharedCluster cluster;
  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;
  @TempDir private Path dir;

  PartlyDoneTest(SharedCluster cluster) {
    this.cluster = cluster;
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  void aMoveOfAFolderThatStopsSaysHowManyItMoved() {
    client.batch(bucket, IntStream.range(0, 1000).mapToObj(i -> object("in/" + i)).toList());
    client.batch(bucket, List.of(object("in/last"), object("to/last")));
    Object[] move = {"mv", "-r", bucket + "/in/", bucket + "/to/", "--if-absent", "--json"};

    Cli.Run run = cli.run(move);

    assertThat(run.code()).isEqualTo(PARTLY_DONE);
    assertThat(run.json().path("error").asText()).isEqualTo("PreconditionFailed");
    assertThat(run.json().path("objects").asInt()).isEqualTo(1000);
    assertThat(run.err()).contains("Moved 1,000 objects");
    assertThat(cli.run(move).code()).as("it moved nothing").isEqualTo(4);
  }

  @Test
  void aRemovalThatFailsAfterItEndedAMigrationSaysSo() {
    cli.ok("migration", "begin", bucket);
    StringWriter deletesTheBucket =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            super.write(text, offset, length);
            if (text.equals("Finished the migration of " + bucket)) {
              client.deleteBucket(bucket);
            }
          }
        };

    Cli.Run run = cli.runWithErr(deletesTheBucket, "rm", "-r", bucket, "--json");

    assertThat(run.code()).as(run.err()).isEqualTo(PARTLY_DONE);
    assertThat(run.json().path("objects").asInt(-1)).isZero();
  }

  @Test
  void anImportThatStopsSaysHowManyItStored() throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("k.csv"), "key,size,etag,storageClass\na,1,e,\nb,1,e,NO_SUCH\n");
    Object[] load = {"import", file, "--bucket", bucket, "--max-bad-rows", 0, "--json"};

    Cli.Run run = cli.run(load);

    assertThat(run.code()).isEqualTo(PARTLY_DONE);
    assertThat(run.json().path("written").asInt()).isOne();
    assertThat(client.list(ListQuery.of(bucket)).objects()).hasSize(1);
    assertThat(cli.run(load).code()).as("it stored nothing").isEqualTo(2);
  }

  @Test
  void aRevocationThatReachedOnlyTheFolderSaysSo() throws IOException {
    Path folder = dir.resolve("credentials");
    Authority authority = Authority.create(folder, "cluster");
    Duration lifetime = Duration.ofDays(1);
    Path admin = authority.add("admin", Role.ADMIN, List.of(), List.of(), lifetime);
    authority.add("app", Role.WRITE, List.of(), List.of(), lifetime);
    String down = "--seeds=127.0.0.1:" + LoopbackPorts.findFree(1);

    Cli.Run run =
        Cli.PLAIN.run(
            "credentials", "revoke", folder, "app", "--credentials", admin, down, "--timeout=1");

    assertThat(run.code()).as(run.err()).isEqualTo(PARTLY_DONE);
    assertThat(run.err()).contains("it has revoked app");
  }

  @Test
  void aListingFailsIfItsOutputIsLostButNotIfItsReaderHasLeft() throws Exception {
    client.put(bucket, object("a"));
    ProcessBuilder list =
        new ProcessBuilder(Commands.small("ls", bucket, "--dir", cluster.dir().toString()))
            .redirectError(dir.resolve("err").toFile());

    assertThat(list.redirectOutput(new File("/dev/full")).start().waitFor()).isOne();
    assertThat(dir.resolve("err")).content().contains("the output is incomplete");

    Process piped = list.redirectOutput(Redirect.PIPE).start();
    piped.getInputStream().close();
    assertThat(piped.waitFor()).isZero();
  }

  @Test
  void aVoterIsNotReplacedByOneThatAlreadyVotes() throws Exception {
    LocalCluster own =
        LocalCluster.start(new ClusterSpec(dir).voters(3).listeners(0).withoutLedgerview().small());
    try {
      String address = own.describe().node("voter-2").address();

      Cli.Run run = new Cli(dir).run("voter", "replace", "voter-3", "voter-2", address);

      assertThat(run.code()).as(run.out()).isEqualTo(2);
      assertThat(run.err()).contains("already votes", "voter remove voter-3");
    } finally {
      own.discard();
    }
  }

  @Test
  void aCommandThatAsksTheLeaderWaitsOutAnElection() throws Exception {
    LocalCluster own =
        LocalCluster.start(new ClusterSpec(dir).voters(3).listeners(0).withoutLedgerview().small());
    String survivor = own.describe().node("voter-3").address();
    try (QuarryClient watcher = QuarryClient.builder(List.of(survivor)).build()) {
      List<ChildProcess> others = List.of(own.process("voter-1"), own.process("voter-2"));
      others.forEach(ChildProcess::kill);
      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> watcher.admin().directory().getLeader().getAddress().isEmpty());
      Function<String, CompletableFuture<Cli.Run>> start =
          words ->
              CompletableFuture.supplyAsync(
                  () ->
                      Cli.PLAIN.run(
                          (Object[]) (words + " --timeout=120 -s " + survivor).split(" ")),
                  Thread::startVirtualThread);
      var removal = start.apply("voter remove voter-9");
      var classes = start.apply("storage-class list");

      others.getFirst().restart();

      assertThat(removal.join().err()).contains("is not a voter");
      assertThat(classes.join().out()).contains("GLACIER");
    } finally {
      own.discard();
    }
  }

  @Test
  void aReplacementThatAddedAndCouldNotRemoveSaysHowToFinish() throws Exception {
    LocalCluster own =
        LocalCluster.start(new ClusterSpec(dir).voters(3).listeners(0).withoutLedgerview().small());
    try {
      Cli ownCli = new Cli(dir);
      ownCli.ok("voter", "remove", "voter-3");
      String address = own.describe().node("voter-3").address();
      StringWriter killingErr =
          new StringWriter() {
            @Override
            public void write(String text, int from, int length) {
              super.write(text, from, length);
              if (text.contains("now removing")) {
                own.process("voter-1").kill();
                own.process("voter-3").kill();
              }
            }
          };

      Cli.Run run =
          ownCli.runWithErr(
              killingErr,
              "voter",
              "replace",
              "voter-2",
              "voter-3",
              address,
              "--timeout=20",
              "--json");

      assertThat(run.code()).as(run.err()).isEqualTo(PARTLY_DONE);
      assertThat(run.json().path("added").asText()).isEqualTo("voter-3");
      assertThat(run.err()).contains("To finish, run 'quarry-meta voter remove voter-2'");
    } finally {
      own.discard();
    }
  }

  private static PutOp object(String key) {
    return PutOp.of(key, 1, "e");
  }
}
