package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchivedNamespace;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;

@ExtendWith(SharedCluster.Extension.class)
class ArchiveTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final ByteString BODY = ByteString.copyFromUtf8("done");

  @TempDir Path temp;
  private final List<Process> archivers = new ArrayList<>();

  @AfterEach
  void killArchivers() {
    archivers.forEach(archiver -> archiver.destroyForcibly().onExit().join());
  }

  /** Release 0.3.0 restored objects that share a location without being told to. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRunbookUndoesAMassDeleteInOneBucketOfALiveCluster(boolean share, SharedCluster cluster)
      throws Exception {
    Function<String, ByteString> location = key -> share ? BODY : locationOf(key);
    QuarryClient client = cluster.client();
    String bucket = cluster.newBucket();
    String other = cluster.newBucket();
    List<String> keys = IntStream.range(0, 900).mapToObj(i -> "part-" + i).toList();
    client.batch(
        bucket,
        keys.stream().map(key -> PutOp.of(key, 1, "e").location(location.apply(key))).toList());
    archive(cluster.dir());
    awaitArchived(client);
    client.put(bucket, PutOp.of("_SUCCESS", 4, "x").body(BODY).metadata("a", "b"));
    client.put(bucket, PutOp.of("renamed", 1, "e"));
    client.put(bucket, PutOp.of("expired", 1, "e"));
    client.put(other, PutOp.of("elsewhere", 1, "e"));
    List<ObjectInfo> before = OperationsTest.objects(client, bucket);

    Instant from = instantBetweenWrites(client, other);
    client.batch(bucket, keys.stream().map(DeleteOp::of).toList());
    client.delete(bucket, "_SUCCESS");
    client.delete(other, "elsewhere");
    client.rename(bucket, "renamed", "renamed-to");
    Instant until = instantBetweenWrites(client, other);
    client.delete(bucket, "expired");
    awaitArchived(client);

    assertThat(Files.readString(Path.of("/proc/" + archivers.getFirst().pid() + "/maps")))
        .as("the build unpacks it, since /tmp may be noexec")
        .containsPattern("/native/\\w+/libzstd");

    Map<String, String> names =
        Map.of(
            "/srv/quarry-archive", folder().toString(),
            "deleted.jsonl.gz", temp.resolve("deleted.jsonl.gz").toString(),
            "photos", bucket,
            "2027-01-06T09:30:00Z", from.toString(),
            "2027-01-06T09:45:00Z", until.toString());
    List<String> commands = runbookCommands("## Undo a mass delete");
    assertThat(commands).hasSize(5);
    for (String command : commands) {
      List<Object> words = new ArrayList<>();
      List.of(command.split(" +")).forEach(word -> words.add(names.getOrDefault(word, word)));
      if (command.startsWith("import")) {
        // An application writes one of the keys again, too late for the export to know.
        client.put(bucket, PutOp.of("part-7", 77, "newer"));
        words.addAll(List.of("--dir", cluster.dir(), "--state-dir", temp));
      } else if (command.startsWith("migration")) {
        words.addAll(List.of("--dir", cluster.dir()));
      } else if (share && words.contains("--deleted")) {
        Cli.Run refused = Cli.PLAIN.run(words.toArray());
        assertThat(refused.code()).isNotZero();
        assertThat(refused.err()).contains("--shared-locations keep");
        words.add("--shared-locations=keep");
      }
      Cli.PLAIN.ok(words.toArray());
      awaitArchived(client);
    }

    List<String> untouched = List.of("part-7", "renamed", "renamed-to", "expired");
    assertThat(lessVersions(OperationsTest.objects(client, bucket), untouched))
        .hasSize(900)
        .isEqualTo(lessVersions(before, untouched));
    assertThat(client.stat(bucket, "_SUCCESS").object().orElseThrow().body()).contains(BODY);
    assertThat(client.stat(bucket, "part-0").object().orElseThrow().location())
        .isEqualTo(location.apply("part-0"));
    assertThat(client.stat(bucket, "part-7").object().orElseThrow().size()).isEqualTo(77);
    assertThat(client.stat(bucket, "renamed").object()).isEmpty();
    assertThat(client.stat(bucket, "expired").object()).isEmpty();
    assertThat(client.stat(other, "elsewhere").object()).isEmpty();
  }

  @Test
  @Tag("slow")
  void anArchiverThatIsKilledUnderTrafficGivesTheLiveExportAndANewCluster(SharedCluster old)
      throws Exception {
    QuarryClient client = old.client();
    Path live = temp.resolve("live.jsonl");
    long index;
    try (Traffic traffic = new Traffic(client, "archived")) {
      for (int kills = 0; kills < 4; kills++) {
        archive(old.dir(), "--base-interval", "1s");
        traffic.awaitMore(300);
        awaitArchived(client);
        killArchivers();
      }
      archive(old.dir(), "--base-interval", "1d");
      awaitArchived(client);
      assertThat(Cli.PLAIN.run("archive", folder(), "--dir", old.dir()).err())
          .contains("another archiver");
      client.admin().addStorageClass("ARCHIVED");
      client.createBucket("archived-removed");
      client.delete("archived-removed", "key");
      client.deleteBucket("archived-removed");
      client.async().createBucket("archived-old", Instant.ofEpochMilli(1234)).join();
      client.put("archived-old", PutOp.of("é", 4, "x").body(BODY).storageClass("ARCHIVED"));
      index =
          Cli.PLAIN.ok("export", live, "--dir", old.dir(), "--json").json().get("index").asLong();
      traffic.awaitMore(300);
    }
    awaitArchived(client);

    Cli.PLAIN.ok("archive", folder(), "--verify");
    Path replayed = temp.resolve("replayed.jsonl");
    Cli.PLAIN.ok("export", replayed, "--archive", folder(), "--index", index);
    assertThat(replayed).hasSameBinaryContentAs(live);

    Path dir = temp.resolve("restored");
    int port = LoopbackPorts.findFree(18);
    Cli.PLAIN.ok(
        "restore",
        "--archive",
        folder(),
        "--index",
        index,
        "--dir",
        dir,
        "--voters",
        1,
        "--base-port",
        port);
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).listeners(1).small().withoutLedgerview());
    try (QuarryClient restored = QuarryClient.builder(cluster.describe().addresses()).build()) {
      assertThat(restored.stat("archived-old", "é").object())
          .isEqualTo(client.stat("archived-old", "é").object());
      assertThat(restored.admin().storageClasses()).contains("ARCHIVED");
      Path revival =
          Files.writeString(
              temp.resolve("old.csv"), "bucket,key,size,etag\narchived-removed,key,1,e");
      assertThat(Cli.PLAIN.run("import", revival, "--dir", dir, "--state-dir", temp).err())
          .contains("may have been removed");
      Path again = temp.resolve("again.jsonl");
      Cli.PLAIN.ok("export", again, "--dir", dir);
      assertThat(Files.readAllLines(again).stream().skip(1))
          .containsExactlyElementsOf(Files.readAllLines(live).stream().skip(1).toList());

      killArchivers();
      assertThat(Cli.PLAIN.run("archive", folder(), "--dir", dir).err())
          .contains("another cluster or history");
    } finally {
      cluster.discard();
      client.delete("archived-old", "é");
      client.admin().removeStorageClass("ARCHIVED");
    }
  }

  @Test
  @Tag("slow")
  void anArchiverThatWasDownForLongerThanTheLogLastsSaysSo() throws Exception {
    Path dir = temp.resolve("cluster");
    LocalCluster cluster =
        LocalCluster.start(
            new ClusterSpec(dir)
                .voters(1)
                .listeners(1)
                .small()
                .logRetention(64L << 10)
                .withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      archive(dir);
      awaitArchived(client);
      killArchivers();
      long end = Archive.open(folder()).end().index();
      try (Traffic _ = new Traffic(client, "lost")) {
        await()
            .atMost(PATIENCE)
            .until(
                () ->
                    cluster.describe().addresses().stream()
                        .allMatch(
                            node -> client.admin().status(node).getFirstLogIndex() > end + 1));
      }
      archive(dir);
      awaitArchived(client);
      long stillLogged = Archive.open(folder()).bases().getLast().index() - 1;
      await().atMost(PATIENCE).until(() -> Archive.open(folder()).holdsChangesAfter(stillLogged));

      assertThat(temp.resolve("archiver.log")).content().contains("has a gap from index " + end);
      Cli.Run verified = Cli.PLAIN.run("archive", folder(), "--verify");
      assertThat(verified.code()).isEqualTo(1);
      assertThat(verified.out()).contains("GAP from index " + end, "Nothing is damaged");
      Path file = temp.resolve("all.jsonl");
      assertThat(Cli.PLAIN.run("export", file, "--archive", folder(), "--index", end + 1).err())
          .contains("it has a gap");
      Cli.PLAIN.ok("export", file, "--archive", folder());
    } finally {
      cluster.discard();
    }
  }

  @Test
  @Tag("slow")
  void aFirstBaseThatIsMadeFromTheLogsFirstEntriesEqualsThePinnedOne() throws Exception {
    Path dir = temp.resolve("cluster");
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(0).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.admin().addStorageClass("ARCHIVED");
      client.createBucket("first");
      client.put("first", PutOp.of("key", 4, "x").body(BODY));
      archive(dir, "--base-interval", "1s");
      await()
          .atMost(PATIENCE)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(
              () -> {
                client.put("first", PutOp.of("key", 1, "later"));
                return Archive.open(folder());
              },
              a -> a.bases().size() > 1 && a.start().index() == 0 && a.gapAfter(0).isEmpty());
      killArchivers();
      List<Object> pinned = firstBase();
      forgetFirstBase();
      assertThat(Archive.open(folder()).gaps()).hasSize(1);

      archive(dir, "--base-interval", "1h");
      await().atMost(PATIENCE).until(() -> Archive.open(folder()).gaps().isEmpty());

      assertThat(firstBase()).isEqualTo(pinned);
      Cli.PLAIN.ok("archive", folder(), "--verify");
    } finally {
      cluster.discard();
    }
  }

  /** Its place, digest and settings. */
  private List<Object> firstBase() throws IOException {
    Archive archive = Archive.open(folder());
    try (ArchivedNamespace base = archive.namespaceAt(archive.bases().getFirst().index(), temp)) {
      return List.of(archive.bases().getFirst(), base.loggedDigest(), base.settings());
    }
  }

  /** Leaves the manifest as it would be if that base's pin had been lost. */
  private void forgetFirstBase() throws IOException {
    Path file = folder().resolve("manifest");
    byte[] old = Files.readAllBytes(file);
    Manifest manifest = Manifest.parseFrom(ByteBuffer.wrap(old, 8, old.length - 12));
    byte[] body = manifest.toBuilder().removeBases(0).build().toByteArray();
    ByteBuffer bytes = ByteBuffer.allocate(body.length + 12).put(old, 0, 8).put(body);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, bytes.position());
    Files.write(file, bytes.putInt((int) checksum.getValue()).array());
  }

  private static ByteString locationOf(String key) {
    return ByteString.copyFromUtf8("archived/" + key);
  }

  private Path folder() {
    return temp.resolve("archive");
  }

  private void archive(Path cluster, String... options) throws IOException {
    List<String> command =
        new ArrayList<>(
            Commands.small("archive", folder().toString(), "--dir", cluster.toString()));
    command.addAll(List.of(options));
    archivers.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(temp.resolve("archiver.log").toFile())
            .start());
  }

  /** Until the archive can give everything that has been acknowledged. */
  private void awaitArchived(QuarryClient client) {
    long index = client.readIndex();
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> Archive.open(folder()),
            a -> a.end().index() >= index && a.baseFor(a.end().index()).isPresent());
  }

  /** A time of the log's that is not before any earlier write, and before every later one. */
  private static Instant instantBetweenWrites(QuarryClient client, String bucket) {
    Instant between = client.put(bucket, PutOp.of("clock", 1, "e")).modified();
    await().until(() -> client.put(bucket, PutOp.of("clock", 1, "e")).modified().isAfter(between));
    return between;
  }

  private static List<String> runbookCommands(String heading) throws IOException {
    return Files.readAllLines(Path.of("../../docs/operations/runbook.md")).stream()
        .dropWhile(line -> !line.equals(heading))
        .skip(1)
        .takeWhile(line -> !line.startsWith("## "))
        .map(String::strip)
        .filter(line -> line.startsWith("quarry-meta "))
        .map(line -> line.substring("quarry-meta ".length()))
        .toList();
  }

  private static List<?> lessVersions(List<ObjectInfo> objects, List<String> except) {
    return objects.stream()
        .filter(object -> !except.contains(object.key()))
        .map(object -> object.record().toBuilder().clearVersion().build())
        .toList();
  }
}
