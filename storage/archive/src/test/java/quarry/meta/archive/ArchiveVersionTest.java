package quarry.meta.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangePage;

/** A folder has the version that release 0.3.0 reads only while that would miss nothing. */
class ArchiveVersionTest extends ArchiveFixture {
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void dataOfLevelThreeRaisesTheVersionForGood(boolean isInBase, boolean isRecord)
      throws IOException {
    if (isInBase) {
      writeNewData(isRecord);
    }
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      churn(archiver, 5);
      assertThat(version()).isEqualTo(isInBase ? 3 : 1);

      writeNewData(isRecord);
      catchUp(archiver);
      assertThat(version()).isEqualTo(3);
    }
    try (Archiver archiver = archiver()) {
      assertExact(churn(archiver, 5));
      assertThat(version()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderMayBeCopiedToABucketButNotTheOtherWay(boolean hasNewData) throws IOException {
    Manifest manifest = Manifest.newBuilder().setHasNewData(hasNewData).build();

    assertThat(ManifestFormat.decode(ManifestFormat.forFolder(manifest), "it", true))
        .isEqualTo(manifest);
    assertThatThrownBy(() -> ManifestFormat.decode(ManifestFormat.forBucket(manifest), "it", false))
        .hasMessageContaining("format version 2");
  }

  @Test
  void anUploadThatAnOldArchiverDidNotHearOfIsNoBasisForABill() throws IOException {
    ByteString name = ByteString.copyFromUtf8("logs");
    ChangePage.Builder page = ChangePage.newBuilder();
    page.addEntriesBuilder()
        .addOtherRows(OtherRows.toWire(UploadRows.key(name, name, 1).bytes(), null));

    assertThatThrownBy(() -> ArchivedOwners.requireChanges(page.build()))
        .hasMessageContaining("left out its change of an upload");
    page.getEntriesBuilder(0).addChangesBuilder().setKind(Change.Kind.UPLOAD);
    ArchivedOwners.requireChanges(page.build());
  }

  private void writeNewData(boolean isRecord) {
    if (isRecord) {
      cluster.put("logs", "contract", ByteString.copyFromUtf8("acl=private")).commit();
    } else {
      cluster.writeOther("k", "value").commit();
    }
  }

  private int version() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(folder().resolve("manifest"))).getInt(Integer.BYTES);
  }
}
