package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.Peer;

class SeedAddressesTest {
  private CompletableFuture<List<String>> found = new CompletableFuture<>();
  private final SeedAddresses seeds = new SeedAddresses(_ -> found);

  @Test
  void everyAddressIsAskedBeforeAnyIsAskedAgain() {
    List<String> addresses = List.of("127.0.0.1:1", "127.0.0.2:1", "127.0.0.3:1");
    assertThat(next(2)).as("while the look-up hangs").containsOnly("all:1");
    found.complete(addresses);

    for (int round = 0; round < 20; round++) {
      assertThat(next(6))
          .filteredOn(each -> !each.equals("all:1"))
          .containsExactlyInAnyOrderElementsOf(addresses);
    }
  }

  @Test
  void deadAddressesDelayTheNameByAtMostOneTurn() {
    found.complete(List.of("127.0.0.1:1", "127.0.0.2:1", "127.0.0.3:1"));

    for (int round = 0; round < 20; round++) {
      assertThat(next(2)).containsOnlyOnce("all:1");
    }
  }

  @Test
  void anAddressThatTheNameGainsIsAsked() {
    found.complete(List.of("127.0.0.1:1"));
    assertThat(next(3)).containsOnly("all:1");

    found = CompletableFuture.completedFuture(List.of("127.0.0.1:1", "127.0.0.2:1"));
    assertThat(next(5)).contains("127.0.0.2:1");
  }

  private List<String> next(int count) {
    return Stream.generate(() -> seeds.next(new Peer("", "all:1")).address()).limit(count).toList();
  }
}
