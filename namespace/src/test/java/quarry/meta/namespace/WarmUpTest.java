package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.meta.namespace.write.WriteLimits;

class WarmUpTest {
  private static final long ROOM_FOR_A_COPY = 1 << 22;

  @Test
  void aReopenedNamespaceAnswersWhatItHasCopiedAndWarmsUpUntilThatIsEverything() {
    TestNode node = reopened(new TestNode(WriteLimits.DEFAULT, 0, ROOM_FOR_A_COPY));
    try (Namespace namespace = node.namespace) {
      while (namespace.readCached(Requests.stat("k0")) == null) {
        assertThat(namespace.fill()).isTrue();
      }
      assertThat(namespace.readCached(Requests.stat("k9"))).isNull();
      assertThat(node.stat("k9").getEtag()).isEqualTo("etag");

      while (!namespace.isResident()) {
        assertThat(namespace.isWarmingUp()).isTrue();
        assertThat(namespace.fill()).isTrue();
      }
      assertThat(namespace.isWarmingUp()).isFalse();
    }
  }

  @Test
  void oneWithoutRoomForACopyHasNothingToWaitFor() {
    try (Namespace namespace = reopened(new TestNode(WriteLimits.DEFAULT, 0, 0)).namespace) {
      assertThat(namespace.isWarmingUp()).isFalse();
    }
  }

  @Test
  void aCopyThatIsBegunBecauseTheNamespaceHasGrownIsNoWarmUp() {
    TestNode node = new TestNode(WriteLimits.DEFAULT, 4000, ROOM_FOR_A_COPY);
    try (Namespace namespace = node.namespace) {
      node.write(Requests.createBucket());
      for (int i = 0; i < 60; i++) {
        node.write(Requests.put("k" + i, "etag"));
        assertThat(namespace.isWarmingUp()).isFalse();
      }
      assertThat(namespace.isResident()).isTrue();
    }
  }

  private static TestNode reopened(TestNode node) {
    node.write(Requests.createBucket());
    for (int i = 0; i < 10; i++) {
      node.write(Requests.put("k" + i, "etag"));
    }
    node.namespace.requestFlush();
    node.reopen();
    return node;
  }
}
