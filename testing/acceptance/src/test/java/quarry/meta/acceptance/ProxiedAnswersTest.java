package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The proxy gives the store's own answer, or asks the store. This uses SeaweedFS, for its
 * encryption and tags, and for objects whose headers only the store knows.
 */
@Tag("slow")
class ProxiedAnswersTest {
  @Test
  void readsAndRenamesEndAsTheyDoInTheStore(@TempDir Path dir)
      throws IOException, GeneralSecurityException {
    try (ProxySite site = new ProxySite(dir)) {
      site.startWithOwnIndex();
      site.markWithoutProof();
      Path inventory = Files.writeString(dir.resolve("inventory.csv"), site.answers("fill"));
      site.admin("import", inventory, "--bucket", ProxySite.BUCKET, "--state-dir", dir);

      assertThat(site.answers("compare_heads"))
          .isEqualTo("imported: store\nrecorded: listener store\n");

      site.java(RenameJob.class);
      assertThat(site.answers("compare_moved")).isEqualTo("12 pairs\n");

      assertThat(site.answers("read_while_killing", site.pid("listener-1"), site.pid("listener-2")))
          .isEqualTo("listener store\n");
    }
  }
}
