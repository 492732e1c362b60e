package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.utf8;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.Write;

/** A copy is a new object, and does not claim the state that a store recorded for its source. */
class CopiedHeadersTest {
  private static final List<String> OF_THE_DATA =
      List.of(":cache-control", ":x-amz-server-side-encryption", "x-amz-version-id");
  private static final List<String> OF_THE_OBJECT =
      List.of(
          ":headers",
          ":x-amz-archive-status",
          ":x-amz-expiration",
          ":x-amz-object-lock-legal-hold",
          ":x-amz-object-lock-mode",
          ":x-amz-replication-status",
          ":x-amz-restore",
          ":x-amz-tagging-count",
          ":x-amz-version-id",
          ":x-amz-website-redirect-location");

  private final TestNode node = TestNode.with();

  @BeforeEach
  void putSource() {
    Write.Builder put = Requests.put("source", "e");
    Stream.concat(OF_THE_DATA.stream(), OF_THE_OBJECT.stream())
        .forEach(name -> put.getPutBuilder().getRecordBuilder().addUserMetadata(entry(name)));
    node.write(put);
  }

  @Test
  void aCopyKeepsOnlyWhatDescribesTheData() {
    assertThat(namesAfter(copyTo("draft"))).isEqualTo(OF_THE_DATA);
  }

  @Test
  void aCopyTakesTheStateThatItsCallerGives() {
    Copy.Builder copy = copyTo("draft");
    copy.getDescriptionBuilder().addUserMetadata(entry(":x-amz-version-id"));

    assertThat(namesAfter(copy)).containsExactly(":x-amz-version-id");
  }

  @Test
  void anObjectThatOnlyChangesItsClassKeepsItsLock() {
    assertThat(namesAfter(copyTo("source").setStorageClass("GLACIER"))).containsAll(OF_THE_OBJECT);
  }

  private List<String> namesAfter(Copy.Builder copy) {
    assertThat(node.write(Requests.write().setCopy(copy)).getError()).isEqualTo(ErrorCode.OK);
    return node.stat(copy.getTo().toStringUtf8()).getUserMetadataList().stream()
        .map(MetadataEntry::getName)
        .toList();
  }

  private static Copy.Builder copyTo(String key) {
    return Copy.newBuilder().setKey(utf8("source")).setTo(utf8(key));
  }

  private static MetadataEntry entry(String name) {
    return MetadataEntry.newBuilder().setName(name).setValue("value").build();
  }
}
