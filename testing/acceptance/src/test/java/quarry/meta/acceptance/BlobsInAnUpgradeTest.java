package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.FormatLevel;

/** A writer with birth tokens works throughout an upgrade, and one without is named first. */
@Tag("slow")
class BlobsInAnUpgradeTest {
  @Test
  void upgradeNamesTheWritersThatItWillRefuse(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 1, 0)) {
      QuarryClient client = cluster.client;
      client.createBucket("ready", BucketUpdate.of().countBlobs(true));
      client.createBucket("behind", BucketUpdate.of().countBlobs(true));
      putNew(client, "freed-by-0.5.0");
      putNew(client, "under-0.5.0");
      cluster.restart("voter-1", Build.NEW);
      cluster.awaitReady("voter-1");
      putNew(client, "at-level-3");
      cluster.ok(Build.OLD, "put behind/k --size 1 --etag e --location untold");
      client.delete("behind", "k");

      Cli.Run waiting = Cli.PLAIN.run("upgrade", "--seeds", cluster.seeds());
      assertThat(waiting.code()).isNotZero();
      assertThat(waiting.err())
          .contains("behind puts new locations without a birth token", "without objectModel")
          .doesNotContain("bucket ready");
      Object[] upgrade = {"upgrade", "--seeds", cluster.seeds(), "--refuse-old-callers"};
      await().atMost(PATIENCE).until(() -> Cli.PLAIN.run(upgrade).code() == 0);
      await()
          .atMost(PATIENCE)
          .until(() -> cluster.status("voter-1").getFormatLevel() == FormatLevel.FOURTH);

      putNew(client, "at-level-4");
      assertThatThrownBy(() -> putNew(client, "freed-by-0.5.0"))
          .hasMessageContaining("announced as free");
      PutOp untold = PutOp.of("k", 1, "e").location(copyFromUtf8("later"));
      assertThatThrownBy(() -> client.put("behind", untold))
          .isInstanceOfSatisfying(
              QuarryException.class, e -> assertThat(e.isUnheldLocation()).isTrue());
    }
  }

  /** Replaces the last blob, which is then freed. */
  private static void putNew(QuarryClient client, String location) {
    client
        .withObjectModel()
        .put(
            "ready",
            PutOp.of("k", 1, "e").newLocation(copyFromUtf8(location), client.birthToken()));
  }
}
