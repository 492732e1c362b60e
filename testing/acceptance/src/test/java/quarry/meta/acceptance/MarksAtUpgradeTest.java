package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.SetSystemProperty;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.acceptance.StandInStore.Design;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.BucketUpdate;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.FormatLevel;

/** The marks that the real 0.5.0 set are proved before the level rises, and are never cleared. */
@Tag("slow")
@SetSystemProperty(key = "aws.accessKeyId", value = "operator")
@SetSystemProperty(key = "aws.secretAccessKey", value = "secret")
class MarksAtUpgradeTest {
  private static final ByteString POLICY = ByteString.copyFromUtf8("{}");

  @Test
  void theLevelRisesOnlyOnceEachMarkIsProvedOrClearedByTheOperator(@TempDir Path dir)
      throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 1, 0)) {
      List.of("plain", "guarded", "unmarked").forEach(cluster.client::createBucket);
      cluster.ok(Build.OLD, "update-bucket plain guarded --complete");
      cluster.client.updateBucket("guarded", BucketUpdate.of().setting("policy", POLICY));
      assertRefused(cluster, upgrade(cluster), "Upgrade voter-1 first");

      cluster.restart("voter-1", Build.NEW);
      assertThat(cluster.run(Build.NEW, "status").out()).contains("whose mark nobody has proved");
      assertThat(cluster.run(Build.NEW, "status --json").out())
          .contains("\"unprovedMarks\":[\"guarded\",\"plain\"]");
      assertRefused(cluster, upgrade(cluster), "--store URL");
      assertRefused(cluster, upgrade(cluster, Design.OWN_INDEX), "plain is not proved");
      assertRefused(cluster, upgrade(cluster, Design.RECORDS), "guarded is not proved");
      assertThat(cluster.client.bucketsWithUnprovedMarks()).containsExactly("guarded");
      assertThat(marked(cluster)).containsExactly("guarded", "plain");
      cluster.ok(Build.NEW, "update-bucket guarded --complete=false");

      // The old mirror would hold up the upgrade too. The next restart forgets it.
      cluster.stop(LocalCluster.LEDGERVIEW);

      // Back on 0.5.0, a policy leaves the proved mark in place.
      cluster.restart("voter-1", Build.OLD);
      cluster.client.updateBucket("plain", BucketUpdate.of().setting("acl", POLICY));
      cluster.restart("voter-1", Build.NEW);
      assertRefused(cluster, upgrade(cluster), "the setting \"acl\"");
      cluster.client.updateBucket("plain", BucketUpdate.of().setting("acl", ByteString.EMPTY));

      Cli.Run last = upgrade(cluster);
      assertThat(last.code()).as(last.err()).isZero();
      assertThat(marked(cluster)).containsExactly("plain");

      Cli.Run again = upgrade(cluster, Design.OWN_INDEX);
      assertThat(again.code()).isOne();
      assertThat(again.err()).contains("plain is not proved");
    }
  }

  private static Cli.Run upgrade(MixedCluster cluster, Design design) throws IOException {
    try (StandInStore store = new StandInStore(cluster.client, design)) {
      return upgrade(cluster, "--store", store.url());
    }
  }

  private static Cli.Run upgrade(MixedCluster cluster, String... more) {
    return Cli.PLAIN.run(
        Stream.concat(
                Stream.of("upgrade", "--seeds", cluster.seeds(), "--timeout", "120"),
                Stream.of(more))
            .toArray());
  }

  private static void assertRefused(MixedCluster cluster, Cli.Run run, String reason) {
    assertThat(run.code()).isNotZero();
    assertThat(run.err()).contains(reason);
    assertThat(cluster.status("voter-1").getFormatLevel()).isEqualTo(FormatLevel.THIRD);
  }

  private static Stream<String> marked(MixedCluster cluster) {
    return cluster.client.listBuckets("").stream()
        .filter(BucketInfo::complete)
        .map(BucketInfo::name);
  }
}
