package quarry.meta.consensus.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.wire.SnapshotManifest;

class DownloadTest {
  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "../CURRENT", "/etc/passwd", "a/b", "a\\b", "a\nb"})
  void aFileNameThatIsNotPlainIsRefused(String name) {
    assertThat(Download.isWellFormed(manifestOf(name))).isFalse();
  }

  @Test
  void fileNamesMustBeDistinct() {
    assertThat(Download.isWellFormed(manifestOf("000012.sst", "MANIFEST-000005"))).isTrue();
    assertThat(Download.isWellFormed(manifestOf("CURRENT", "CURRENT"))).isFalse();
  }

  private static SnapshotManifest manifestOf(String... names) {
    SnapshotManifest.Builder manifest = SnapshotManifest.newBuilder();
    for (String name : names) {
      manifest.addFilesBuilder().setName(name);
    }
    return manifest.build();
  }
}
