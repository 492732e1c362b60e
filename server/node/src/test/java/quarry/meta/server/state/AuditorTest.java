package quarry.meta.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;

class AuditorTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @Test
  void anAuditThatEndsWithoutAVerdictIsCountedAndTriedAgain() {
    NamespaceOptions options = new NamespaceOptions("cluster", 0, () -> 0, () -> 1);
    try (CurrentNamespace state = new CurrentNamespace(new MemoryStore(), options, failures::add);
        Auditor auditor = new Auditor(state, Duration.ofMillis(20), 100, failures::add)) {
      state.namespace().apply(List.of(), 7, new byte[0]);
      await().until(() -> auditor.auditedIndex() == 7);
      assertThat(auditor.unfinished()).isZero();

      state.namespace().close();

      await().until(() -> auditor.unfinished() > 1);
      assertThat(failures).isEmpty();
    }
  }
}
