package quarry.meta.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import quarry.meta.archive.upgrade.ArchivedOwners;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangePage;

class ArchiveVersionTest extends ArchiveFixture {
  @Test
  void aFolderOfTheOldestVersionIsTakenUpAndRaised() throws IOException {
    try (Archiver archiver = archiver()) {
      churn(archiver, 5);
      assertThat(version()).isEqualTo(3);
    }
    ByteBuffer old = ByteBuffer.wrap(Files.readAllBytes(folder().resolve("manifest")));
    int end = old.putInt(Integer.BYTES, 1).limit() - Integer.BYTES;
    Files.write(
        folder().resolve("manifest"), old.putInt(end, Block.checksum(old.slice(0, end))).array());

    try (Archiver archiver = archiver()) {
      assertExact(churn(archiver, 5));
      assertThat(version()).isEqualTo(3);
    }
  }

  @Test
  void aFolderMayBeCopiedToABucketButNotTheOtherWay() throws IOException {
    Manifest manifest = Manifest.newBuilder().setClusterId("one").build();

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

  private int version() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(folder().resolve("manifest"))).getInt(Integer.BYTES);
  }
}
