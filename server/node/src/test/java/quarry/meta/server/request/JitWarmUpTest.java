package quarry.meta.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;

class JitWarmUpTest {
  @Test
  void everyMadeUpWriteSucceedsAndNoneTakesEffect() throws Exception {
    NamespaceOptions options = new NamespaceOptions("cluster", 1 << 20, () -> 0, () -> 0);
    try (Namespace namespace = new Namespace(new MemoryStore(), options)) {
      var before = namespace.totals();
      assertThat(new JitWarmUp.Stage(namespace).playEntry())
          .isNotEmpty()
          .allMatch(reply -> reply.getError() == ErrorCode.OK);

      Request stat =
          Request.newBuilder()
              .setStatBucket(StatBucket.newBuilder().setBucket("jit-warm-up"))
              .build();
      assertThat(namespace.read(stat).getError()).isEqualTo(ErrorCode.NO_SUCH_BUCKET);
      assertThat(namespace.totals()).isEqualTo(before);
    }
  }
}
