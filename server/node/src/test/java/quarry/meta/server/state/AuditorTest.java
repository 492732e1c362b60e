package quarry.meta.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.Audit;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.read.Pins;
import quarry.meta.namespace.store.MemoryStore;

class AuditorTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @Test
  void anAuditThatGetsNoPinIsCountedAndTriedAgain() {
    NamespaceOptions options = new NamespaceOptions("cluster", 0, () -> 0, () -> 1);
    try (CurrentNamespace state = new CurrentNamespace(new MemoryStore(), options, failures::add)) {
      state.namespace().apply(List.of(), 7, new byte[0]);
      List<Audit> holdingEveryPin =
          Stream.generate(state.namespace()::startAudit).limit(Pins.MAX_PINS).toList();

      try (Auditor auditor =
          new Auditor(state, Duration.ofMillis(20), AuditPace.VOTER, failures::add)) {
        await().until(() -> auditor.unfinished() > 0);
        assertThat(auditor.auditedIndex()).isZero();

        holdingEveryPin.getFirst().close();

        await().until(() -> auditor.auditedIndex() == 7);
        assertThat(failures).isEmpty();
      }
    }
  }
}
