package quarry.meta.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import quarry.meta.gateway.http.Refusal;

class XmlTest {
  private int entries;

  @Test
  void aDocumentThatCouldNeverBeSentIsRefusedWhileItIsWritten() {
    Xml xml = Xml.result("List");
    assertThatThrownBy(
            () -> {
              for (; entries < 10_000; entries++) {
                xml.element("E", "x".repeat(993)).endEntry(1_000_000);
              }
            })
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("too large for this node's heap");
    assertThat(entries).isEqualTo(999);
  }
}
