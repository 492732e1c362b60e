package quarry.meta.consensus.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.wire.CheckpointManifest;

class ManifestRulesTest {
  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "../CURRENT", "/etc/passwd", "a/b", "a\\b", "a\nb"})
  void aFileNameThatIsNotPlainIsRefused(String name) {
    assertThat(ManifestRules.isWellFormed(manifestOf(name))).isFalse();
  }

  @Test
  void fileNamesMustBeDistinct() {
    assertThat(ManifestRules.isWellFormed(manifestOf("000012.sst", "MANIFEST-000005"))).isTrue();
    assertThat(ManifestRules.isWellFormed(manifestOf("CURRENT", "CURRENT"))).isFalse();
  }

  private static CheckpointManifest manifestOf(String... names) {
    CheckpointManifest.Builder manifest = CheckpointManifest.newBuilder();
    for (String name : names) {
      manifest.addFilesBuilder().setName(name);
    }
    return manifest.build();
  }
}
