package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Upload;
import quarry.meta.protocol.wire.Part;
import quarry.meta.transfer.Exporter;
import quarry.meta.transfer.Observer;

@Tag("slow")
class TenantExportTest {
  @Test
  void aTenantsExportHasThePartsOfObjectsThatChangeMeanwhile(@TempDir Path home, @TempDir Path temp)
      throws Exception {
    Path export = temp.resolve("own.jsonl");
    String bucket = "acme-data";
    List<String> keys = List.of("deleted", "renamed", "replaced");
    try (SecureCluster cluster = new SecureCluster(home);
        QuarryClient admin = cluster.client("admin");
        QuarryClient tenant = tenantOf(cluster)) {
      // The first bucket is written, and reported, before the second.
      List.of("acme-a", bucket).forEach(admin::createBucket);
      admin.put("acme-a", PutOp.of("k", 1, "e"));
      for (String key : keys) {
        Upload upload = admin.uploads().begin(bucket, PutOp.of(key, 0, ""));
        Part part = Part.newBuilder().setNumber(1).setEtag("part-of-" + key).build();
        admin.uploads().putPart(upload, part);
        admin.uploads().complete(upload, CompleteOp.of("e", List.of(part)));
      }
      AtomicBoolean isChanged = new AtomicBoolean();
      Observer changer =
          new Observer() {
            @Override
            public void onNotice(String message) {}

            @Override
            public void onProgress(double fraction, long rows) {
              // The scan has only a folder. The file is begun once the index is fixed.
              if (Stream.of(temp.toFile().listFiles())
                      .anyMatch(file -> file.isFile() && !file.getName().contains(".scan"))
                  && !isChanged.getAndSet(true)) {
                admin.withObjectModel().delete(bucket, "deleted");
                admin.rename(bucket, "renamed", "elsewhere");
                admin.withObjectModel().put(bucket, PutOp.of("replaced", 1, "f"));
              }
            }
          };

      Exporter.export(tenant, export, false, changer);

      assertThat(isChanged).isTrue();
    }
    for (String key : keys) {
      assertThat(export).content().containsPattern(key + ".*part-of-" + key);
    }
  }

  private static QuarryClient tenantOf(SecureCluster cluster) throws IOException {
    cluster.credentials("add", "tenant", "--role=read", "--bucket=acme-*");
    return cluster.client("tenant");
  }
}
