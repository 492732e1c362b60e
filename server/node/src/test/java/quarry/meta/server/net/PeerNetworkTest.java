package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.server.access.LoopbackAccess;
import quarry.meta.server.loop.PolledLoop;

class PeerNetworkTest {
  /** Or a listener of a cluster that was since restored at level 1 would raise that one too. */
  @ParameterizedTest
  @CsvSource({"false, false, 2", "false, true, 1", "true, false, 2", "true, true, 2"})
  void onlyAVoterRaisesAVotersLevel(boolean onListener, boolean fromListener, int expected) {
    EventLoop loop = new EmbeddedChannel().eventLoop();
    AtomicInteger stored = new AtomicInteger(FormatLevel.FIRST);
    PeerNetwork network =
        new PeerNetwork(
            "cluster",
            new Peer("self", "127.0.0.1:1"),
            List.of(),
            onListener,
            new LoopbackAccess(Credentials.loopback("key", "secret")),
            new PolledLoop(loop, Assertions::fail),
            loop,
            stored.get(),
            stored::set);
    PeerLink link =
        new PeerLink(network, new Peer("other", "127.0.0.1:2"), Lane.STREAM, FormatLevel.NEWEST);

    network.received(
        link, fromListener, PeerMessage.newBuilder().setRequiredLevel(FormatLevel.SECOND).build());

    assertThat(stored).hasValue(expected);
    assertThat(network.requiredLevel()).isEqualTo(expected);
  }
}
