package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.Build.NEW;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;
import static quarry.meta.launcher.LocalCluster.LEDGERVIEW;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.FormatLevel;

/** Real builds of the releases that cannot run beside this one. Their clusters stop to upgrade. */
@Tag("slow")
class StoppedUpgradeTest {
  private static final List<String> VOTERS = List.of("voter-1", "voter-2", "voter-3");
  private static final String LISTENER = "listener-1";

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource(names = {"FIRST", "SECOND", "THIRD", "FOURTH"})
  void aClusterCannotRollButStartsAgainWhole(Build old) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, old, 3, 1)) {
      cluster.ok(old, "mb photos");
      if (old != Build.FIRST) {
        cluster.ok(old, "storage-class add TAPE");
      }
      cluster.ok(old, "put photos/old --size 7 --etag e --storage-class TAPE");
      assertThat(Cli.PLAIN.run("stat", "photos/old", "--seeds", cluster.seeds()).err())
          .contains("older than 0.5.0");
      for (String id : List.of("voter-1", LISTENER)) {
        assertRefusesToRoll(cluster, id, "runs a release older than 0.5.0");
      }
      cluster.start("voter-1", old);
      cluster.stop("voter-2");
      cluster.ok(old, "put photos/later --size 1 --etag e");

      List.of("voter-1", "voter-3", LEDGERVIEW).forEach(cluster::stop);
      startVoters(cluster, NEW);
      assertThat(cluster.status("voter-1").getFormatLevel()).isEqualTo(FormatLevel.THIRD);
      cluster.start(LISTENER, old);
      await().atMost(PATIENCE).until(() -> cluster.log(LISTENER).contains("only with 0.5.0"));
      cluster.stop(LISTENER);
      cluster.start(LISTENER, NEW);
      cluster.start(LEDGERVIEW, NEW);
      cluster.awaitReady(LISTENER);

      var atListener = cluster.client.at(cluster.file.node(LISTENER).address());
      long version = atListener.stat("photos", "old").object().orElseThrow().version();
      assertThat(atListener.stat("photos", "later").exists()).isTrue();
      cluster.client.put("photos", PutOp.of("old", 8, "f").storageClass("TAPE").ifVersion(version));
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () -> Cli.PLAIN.ok("upgrade", "--seeds", cluster.seeds(), "--refuse-old-callers"));
      String database = Objects.requireNonNull(cluster.file.ledgerview()).database();
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  Cli.PLAIN.ok(
                      "ledgerview", "verify", "--seeds", cluster.seeds(), "--database", database));
    }
  }

  @Test
  void aNodeRaisesNoLevelByJoiningThePreviousReleaseBelowTheThird() throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.THIRD, 3, 0)) {
      cluster.build(Build.OLD);
      VOTERS.forEach(cluster::stop);
      startVoters(cluster, Build.OLD);

      assertRefusesToRoll(cluster, "voter-1", "runs at format level 2");

      // With no voter to ask, the node starts. It must take part in no election.
      cluster.stop("voter-2");
      cluster.stop("voter-3");
      cluster.start("voter-1", NEW);
      awaitAnswer(cluster, "voter-1");
      cluster.start("voter-2", Build.OLD);
      await().atMost(PATIENCE).until(() -> cluster.log("voter-1").contains("below format level 3"));
      assertThat(cluster.status("voter-1").getReady()).isFalse();
      cluster.start("voter-3", Build.OLD);
      cluster.restart("voter-1", Build.OLD);
      cluster.client.createBucket("still-served");
      for (String id : VOTERS) {
        assertThat(cluster.status(id).getFormatLevel()).isEqualTo(FormatLevel.SECOND);
      }

      await().atMost(PATIENCE).until(() -> cluster.run(Build.OLD, "upgrade").code() == 0);
      cluster.restart("voter-1", NEW);
      assertThat(cluster.status("voter-1").getFormatLevel()).isEqualTo(FormatLevel.THIRD);
    }
  }

  private static void awaitAnswer(MixedCluster cluster, String id) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(QuarryException.class)
        .until(() -> !cluster.status(id).getId().isEmpty());
  }

  private static void assertRefusesToRoll(MixedCluster cluster, String id, String reason)
      throws Exception {
    cluster.stop(id);
    Path folder = Path.of(cluster.file.node(id).dataDir());
    Map<Path, ByteString> before = contents(folder);

    assertThat(cluster.start(id, NEW).onExit())
        .succeedsWithin(PATIENCE)
        .matches(node -> node.exitValue() != 0);

    assertThat(cluster.log(id)).contains(reason);
    assertThat(contents(folder)).isEqualTo(before);
  }

  private static void startVoters(MixedCluster cluster, Build build) throws IOException {
    for (String id : VOTERS) {
      cluster.start(id, build);
    }
    VOTERS.forEach(cluster::awaitReady);
  }

  private static Map<Path, ByteString> contents(Path folder) throws IOException {
    Map<Path, ByteString> contents = new TreeMap<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(file, ByteString.copyFrom(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}
