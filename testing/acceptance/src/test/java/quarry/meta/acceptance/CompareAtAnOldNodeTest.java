package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;

/** A node of 0.4.0 tells a tenant nothing about wrong clocks. */
@Tag("slow")
@Timeout(900)
class CompareAtAnOldNodeTest {
  @Test
  void aTenantTakesNoWriteForALaterOne(@TempDir Path dir) throws IOException {
    try (SecureCluster cluster = new SecureCluster(dir, Build.FOURTH);
        QuarryClient admin = cluster.client("admin")) {
      cluster.credentials("add", "tenant", "--role=write", "--bucket=data");
      admin.createBucket("data");
      PutOp listed = PutOp.of("listed", 1, "e").modified(Instant.ofEpochMilli(1500));
      admin.put("data", listed);
      Instant asOf = admin.put("data", PutOp.of("unlisted", 1, "e")).modified();
      Path file =
          Files.writeString(
              dir.resolve("keys.csv"), "bucket,key,size,etag,modifiedMs\ndata,listed,1,e,1500\n");
      Object[] compare = {"compare", file, "--as-of=" + asOf, "--state-dir=" + dir};

      Cli.Run run = cluster.as("tenant", compare);

      assertThat(run.out() + run.err())
          .contains("0 changed", "1 undecided", "a credential for all buckets");
      assertThat(run.code()).isEqualTo(4);
      assertThat(cluster.as("admin", compare).out()).contains("1 changed");
      admin.delete("data", "unlisted");
      assertThat(cluster.as("tenant", compare).code()).isZero();
    }
  }
}
