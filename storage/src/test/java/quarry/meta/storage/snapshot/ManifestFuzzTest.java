package quarry.meta.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.List;
import quarry.meta.consensus.wire.SnapshotFile;
import quarry.meta.consensus.wire.SnapshotManifest;
import quarry.meta.storage.DamagedDataException;

class ManifestFuzzTest {
  @FuzzTest
  void anAcceptedManifestNamesDistinctFilesInsideItsFolder(byte[] bytes) {
    List<SnapshotFile> files;
    try {
      files = SnapshotManifest.parseFrom(bytes).getFilesList();
      Manifests.requirePlain(files);
    } catch (InvalidProtocolBufferException | DamagedDataException refused) {
      return;
    }
    Path folder = Path.of("/data/state");
    assertThat(files.stream().map(file -> folder.resolve(file.getName()).normalize()))
        .doesNotHaveDuplicates()
        .allMatch(file -> folder.equals(file.getParent()));
  }
}
