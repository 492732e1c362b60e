package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.wire.Welcome;

class UnnamedReleasesTest {
  private final UnnamedReleases releases =
      new UnnamedReleases(
          (_, _) -> CompletableFuture.completedFuture(Optional.of(Welcome.getDefaultInstance())));

  @Test
  void aPeerThatKeepsChangingItsIdIsForgottenAndJudgedAgain() {
    assertThat(isTooOld(0, new EmbeddedChannel())).isFalse();
    assertThat(isTooOld(0, new EmbeddedChannel())).isTrue();

    Channel changing = new EmbeddedChannel();
    IntStream.rangeClosed(1, UnnamedReleases.MAX_VERDICTS).forEach(id -> isTooOld(id, changing));

    Channel again = new EmbeddedChannel();
    assertThat(isTooOld(0, again)).isFalse();
    assertThat(again.isOpen()).isFalse();
  }

  private boolean isTooOld(int id, Channel channel) {
    return releases.isTooOld(new Peer("listener-" + id, "host:7100"), 1, channel);
  }
}
