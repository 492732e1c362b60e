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
  private final List<String> otherSeeds = new ArrayList<>();
  private final FirstGreetings<String> greetings =
      new FirstGreetings<>(host.eventLoop(), () -> otherSeeds);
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
  void theRemainingSeedsAreHeardEvenIfAllOthersHaveAnswered() {
    otherSeeds.add("d");
    List.of("b", "c").forEach(this::greet);
    assertThat(opened).isEmpty();

    greetings.onClosed("d");
    host.runPendingTasks();
    assertThat(opened).containsExactly("a", "b", "c");
  }

  @Test
  void theRemainingSeedsAreHeardInPlaceOfFailedOnes() {
    otherSeeds.add("d");
    List.of("b", "c").forEach(greetings::onClosed);
    host.runPendingTasks();
    assertThat(opened).isEmpty();

    greet("d");
    assertThat(opened).containsExactly("a", "d");
  }

  @Test
  void theRemainingSeedsGetTheirOwnTimeAfterSilentOnes() {
    otherSeeds.add("d");
    host.advanceTimeBy(500, TimeUnit.MILLISECONDS);
    host.runPendingTasks();
    assertThat(opened).isEmpty();

    host.advanceTimeBy(500, TimeUnit.MILLISECONDS);
    host.runPendingTasks();
    assertThat(opened).containsExactly("a");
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
