package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.acceptance.MixedCluster.Build.NEW;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ListQuery;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;

/** A cluster that release 0.1.0 made has no {@code ifVersion} until its level is raised. */
@Tag("slow")
class ImportBeforeUpgradeTest {
  @Test
  void anImportAddsKeysButChangesNoneUntilTheUpgrade(@TempDir Path dir) throws Exception {
    Path file =
        Files.writeString(
            dir.resolve("keys.csv"),
            """
            bucket,key,size,etag,storageClass,contentType
            logs,new,1,e,GLACIER,
            logs,stored,1,e,GLACIER,
            logs,typed,1,e,GLACIER,text/csv
            """);
    try (MixedCluster cluster = new MixedCluster(dir, 1, 0)) {
      QuarryClient client = cluster.client;
      client.createBucket("logs");
      client.put("logs", PutOp.of("stored", 1, "e"));

      assertOnlyTheNewKeyIsImported(cluster, file);
      cluster.stop("voter-1");
      cluster.start("voter-1", NEW);
      cluster.awaitReady("voter-1");
      assertOnlyTheNewKeyIsImported(cluster, file);

      client.admin().upgrade();
      Cli.PLAIN.ok("import", file, "--seeds", cluster.seeds());
      assertThat(client.listAll(ListQuery.of("logs")).objects())
          .extracting(object -> object.key() + " " + object.storageClass())
          .containsExactly("new GLACIER", "stored GLACIER", "typed GLACIER");
    }
  }

  private static void assertOnlyTheNewKeyIsImported(MixedCluster cluster, Path file) {
    Cli.Run run = Cli.PLAIN.run("import", file, "--seeds", cluster.seeds());
    assertThat(run.code()).isEqualTo(4);
    assertThat(run.err()).contains("keys.csv:3:", "keys.csv:4:", "quarry-meta upgrade");
    assertThat(cluster.client.listAll(ListQuery.of("logs")).objects())
        .extracting(object -> object.key() + " " + object.storageClass())
        .containsExactly("new GLACIER", "stored STANDARD");
  }
}
