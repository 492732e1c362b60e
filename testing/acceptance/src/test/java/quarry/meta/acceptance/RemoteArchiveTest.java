package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.BreakingRelay.Side.REPLY;
import static quarry.meta.acceptance.BreakingRelay.Side.REQUEST;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.BreakingRelay.Break;
import quarry.meta.archive.Archive;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.Commands;
import quarry.meta.remote.Location;
import quarry.meta.remote.S3Bucket;
import software.amazon.awssdk.services.s3.S3Client;

/** Archives and backups in SeaweedFS. Each command is a process with an empty scratch folder. */
@Tag("slow")
@ExtendWith(SharedCluster.Extension.class)
class RemoteArchiveTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String ARCHIVE = "s3://vault/meta";
  private static final String ACCESS_KEY = "AKIAVAULT";
  private static final String SECRET = "for/tests+only";

  private record Command(Process process, Path log) {
    String exitsWith(int code) throws IOException {
      await().atMost(PATIENCE).until(() -> !process.isAlive());
      assertThat(process.exitValue()).as(Files.readString(log)).isEqualTo(code);
      return Files.readString(log);
    }

    void kill() {
      process.destroyForcibly().onExit().join();
    }

    void signal(String name) throws IOException {
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().onExit().join();
    }
  }

  @TempDir Path temp;
  private final List<Command> started = new ArrayList<>();
  private BreakingRelay relay;
  private S3Client s3;
  private S3Bucket vault;

  @BeforeEach
  void startStore() throws IOException {
    int port = SeaweedFs.claimPorts(SeaweedFs.PORTS);
    relay = new BreakingRelay(port);
    s3 = S3Clients.to("http://127.0.0.1:" + port, ACCESS_KEY, SECRET).build();
    vault = new S3Bucket("vault", () -> s3);
    Files.writeString(
        temp.resolve("identities.json"),
        """
        {"identities": [{"name": "operator", "actions": ["Admin"],
                         "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY, SECRET));
    spawn(SeaweedFs.command(temp, port));
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(this::createBucket);
  }

  /** An attempt that failed while the server was starting may have made it. */
  private void createBucket() {
    if (s3.listBuckets().buckets().isEmpty()) {
      s3.createBucket(create -> create.bucket("vault"));
    }
  }

  @AfterEach
  void stopAll() throws IOException {
    started.forEach(Command::kill);
    relay.close();
    s3.close();
  }

  @Test
  void anArchiveOutlastsItsMachinesAndBrokenUploads(SharedCluster cluster) throws Exception {
    QuarryClient client = cluster.client();
    Object[] archive = {"archive", ARCHIVE, "--dir", cluster.dir(), "--base-interval", "10s"};
    relay.pending.addAll(
        List.of(
            new Break("PUT .*/manifest", REQUEST, 0),
            new Break("PUT .*/manifest", REPLY, 0),
            new Break("PUT .*/changes/.*", REPLY, 0),
            new Break("PUT .*/bases/.*", REQUEST, 0),
            new Break("POST .*/bases/.*uploadId=.*", REPLY, 0),
            new Break("GET .*/changes/.*", REPLY, 0)));
    Path live = temp.resolve("live.jsonl");
    long index;
    try (Traffic traffic = new Traffic(client, "archived-remotely")) {
      Command killed = start(archive);
      awaitArchived(client);
      relay.pending.add(new Break("PUT .*/manifest", REPLY, 0));
      relay.isDown = true;
      await().atMost(PATIENCE).until(() -> Files.readString(killed.log).contains("for the bucket"));
      relay.isDown = false;
      traffic.awaitMore(100);
      awaitArchived(client);
      assertThat(start(archive).exitsWith(1)).contains("another archiver is writing");
      killed.kill();

      Command paused = start(archive);
      traffic.awaitMore(100);
      awaitArchived(client);
      paused.signal("STOP");
      Command last = start(archive);
      traffic.awaitMore(100);
      awaitArchived(client);
      paused.signal("CONT");
      assertThat(paused.exitsWith(1)).contains("another archiver has taken over");

      index =
          Cli.PLAIN
              .ok("export", live, "--dir", cluster.dir(), "--json")
              .json()
              .get("index")
              .asLong();
      awaitArchived(client);
      last.kill();
    }

    Command verify = start("archive", ARCHIVE + "/", "--verify");
    Command restore = start("restore", "--archive", ARCHIVE, "--dir", "new", "--voters", 1);
    start("export", "replayed.jsonl", "--archive", ARCHIVE, "--index", index).exitsWith(0);
    assertThat(temp.resolve("replayed.jsonl")).hasSameBinaryContentAs(live);
    assertThat(verify.exitsWith(0)).contains("The archive is whole.");
    assertThat(restore.exitsWith(0)).contains("Restored");
    assertThat(relay.pending).isEmpty();
  }

  @Test
  void aBackupAppearsOnlyWholeAndReplacesNothing(SharedCluster cluster) throws Exception {
    writeMoreThanOnePart(cluster);
    String url = "s3://vault/backups/é +1.qmb";
    Object[] backup = {"backup", url, "--dir", cluster.dir(), "--json"};
    Break secondPart = new Break("PUT .*partNumber=2.*", REQUEST, 100_000);
    relay.pending.addAll(Stream.generate(() -> secondPart).limit(1000).toList());
    Command killed = start(backup);
    await().atMost(PATIENCE).until(() -> relay.pending.size() < 1000);
    killed.kill();
    assertThat(vault.listAll("backups/")).isEmpty();

    relay.pending.clear();
    relay.pending.addAll(
        List.of(
            secondPart,
            new Break("POST .*uploadId=.*", REPLY, 0),
            new Break("GET /vault/backups/.*", REPLY, 3_000_000)));
    String written = start(backup).exitsWith(0).lines().toList().getLast();
    Command again = start(backup);
    Command elsewhere = start("backup", "s3://missing/a.qmb", "--dir", cluster.dir());
    assertThatThrownBy(
            () -> vault.upload("backups/é +1.qmb", temp.resolve("identities.json"), PATIENCE))
        .hasMessageContaining("already exists");
    Command check = start("restore", url, "--check", "--json");
    assertThat(start("restore", url, "--dir", "new", "--voters", 1, "--json").exitsWith(0))
        .contains(written);
    assertThat(check.exitsWith(0)).contains(written, "digest");
    assertThat(again.exitsWith(1)).contains("already exists");
    assertThat(elsewhere.exitsWith(1)).contains("bucket does not exist");
    assertThat(relay.pending).isEmpty();
  }

  private static void writeMoreThanOnePart(SharedCluster cluster) {
    String bucket = cluster.newBucket();
    Random random = new Random(1);
    byte[] body = new byte[1000];
    for (int batch = 0; batch < 100; batch++) {
      List<PutOp> puts = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        random.nextBytes(body);
        puts.add(PutOp.of(batch + "/" + i, body.length, "e").body(ByteString.copyFrom(body)));
      }
      cluster.client().batch(bucket, puts);
    }
  }

  private void awaitArchived(QuarryClient client) {
    long index = client.readIndex();
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> Archive.open(new Location.Remote(vault, "meta")),
            archive -> archive.baseFor(Math.max(index, archive.end().index())).isPresent());
  }

  private Command start(Object... arguments) throws IOException {
    List<String> flags = List.of("-Djava.io.tmpdir=" + Files.createTempDirectory(temp, "disk"));
    String[] words = Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
    return spawn(Commands.build(null, "small", flags, words));
  }

  private Command spawn(List<String> words) throws IOException {
    Path log = temp.resolve(started.size() + ".log");
    ProcessBuilder builder = Commands.process(words).directory(temp.toFile());
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.matches("(?i)AWS_.*|.*_proxy"));
    environment.put("LC_ALL", "C.UTF-8");
    environment.put("AWS_ENDPOINT_URL", "http://localhost:" + relay.port());
    environment.put("AWS_REGION", "us-east-1");
    environment.put("AWS_ACCESS_KEY_ID", ACCESS_KEY);
    environment.put("AWS_SECRET_ACCESS_KEY", SECRET);
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    started.add(
        new Command(builder.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log));
    return started.getLast();
  }
}
