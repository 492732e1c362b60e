package quarry.meta.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.List;
import quarry.meta.consensus.catchup.ManifestRules;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;

class ManifestFuzzTest {
  @FuzzTest
  void anAcceptedManifestNamesDistinctFilesInsideItsFolder(byte[] bytes) {
    CheckpointManifest manifest;
    try {
      manifest = CheckpointManifest.parseFrom(bytes);
    } catch (InvalidProtocolBufferException refused) {
      return;
    }
    List<CheckpointFile> files =
        ManifestRules.isWellFormed(manifest) ? manifest.getFilesList() : List.of();
    Path folder = Path.of("/data/state");
    assertThat(files.stream().map(file -> folder.resolve(file.getName()).normalize()))
        .doesNotHaveDuplicates()
        .allMatch(file -> folder.equals(file.getParent()));
  }
}
