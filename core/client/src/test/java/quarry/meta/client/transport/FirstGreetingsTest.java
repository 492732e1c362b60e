package quarry.meta.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FirstGreetingsTest {
  private final EmbeddedChannel host = new EmbeddedChannel();
  private final FirstGreetings<String> greetings = new FirstGreetings<>(host.eventLoop());
  private final List<String> opened = new ArrayList<>();

  @BeforeEach
  void dialThreeSeedsAndHearOne() {
    host.freezeTime();
    List.of("a", "b", "c").forEach(greetings::onDialled);
    greet("a");
  }

  private void greet(String seed) {
    greetings.onGreeted(seed, () -> opened.add(seed));
  }

  @Test
  void theQuickestSeedIsNotBelievedUntilTheOthersHaveAnsweredOrFailed() {
    greet("b");
    host.runPendingTasks();
    assertThat(opened).isEmpty();

    greetings.onClosed("c");
    host.runPendingTasks();

    assertThat(opened).containsExactly("a", "b");
  }

  @Test
  void aSilentSeedDelaysOnlyTheFirstConnections() {
    host.advanceTimeBy(500, TimeUnit.MILLISECONDS);
    host.runPendingTasks();
    assertThat(opened).containsExactly("a");

    List.of("d", "e").forEach(greetings::onDialled);
    greet("d");

    assertThat(opened).containsExactly("a", "d");
  }
}
