package quarry.meta.consensus.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeavyFeedsTest {
  private final HeavyFeeds<String> feeds = new HeavyFeeds<>(1);

  @Test
  void feedsTakeTurnsInTheOrderInWhichTheyAsked() {
    assertThat(feeds.tryTake("a", true, 0)).isTrue();
    assertThat(feeds.tryTake("b", true, 0)).isFalse();
    assertThat(feeds.tryTake("a", true, 0)).isFalse();

    feeds.poll(1, false, _ -> true, _ -> false);
    assertThat(feeds.tryTake("a", true, 1)).isFalse();
    assertThat(feeds.tryTake("b", true, 1)).isTrue();
  }

  @Test
  void neitherASilentChildNorOneThatHasLeftHoldsUpTheOthers() {
    assertThat(feeds.tryTake("silent", true, 0)).isTrue();
    assertThat(feeds.tryTake("gone", true, 0)).isFalse();
    assertThat(feeds.tryTake("next", true, 0)).isFalse();

    long end = feeds.deadline();
    assertThat(end).isEqualTo(HeavyFeeds.TURN_NANOS);
    feeds.poll(end, false, "next"::equals, _ -> true);
    assertThat(feeds.tryTake("next", true, end)).isTrue();
  }

  @Test
  void aNodeThatAppliesAHeavyEntrySendsItButReadsNoOther() {
    feeds.poll(0, true, _ -> true, _ -> true);
    assertThat(feeds.tryTake("a", true, 0)).isFalse();
    assertThat(feeds.tryTake("a", false, 0)).isTrue();
  }
}
