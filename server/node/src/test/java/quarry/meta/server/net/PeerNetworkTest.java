package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.server.access.LoopbackAccess;
import quarry.meta.server.loop.PolledLoop;

class PeerNetworkTest {
  private final EmbeddedChannel core = new EmbeddedChannel();
  private final AtomicInteger stored = new AtomicInteger(FormatLevel.FIRST);

  /** Or a voter that was created by mistake, or a leftover listener, would raise the cluster. */
  @ParameterizedTest
  @CsvSource({"false, false, 2", "false, true, 1", "true, false, 2", "true, true, 1"})
  void onlyAVotersWordRaisesTheLevelAndOnlyOnceItLeads(
      boolean onListener, boolean fromListener, int expected) {
    PeerNetwork network = network(onListener);
    PeerLink link =
        new PeerLink(network, new Peer("other", "127.0.0.1:2"), Lane.STREAM, FormatLevel.NEWEST);

    network.received(
        link, fromListener, PeerMessage.newBuilder().setRequiredLevel(FormatLevel.SECOND).build());
    PeerMessage.Builder message = PeerMessage.newBuilder();
    message.getRaftBuilder().getVoteRequestBuilder();
    network.received(link, fromListener, message.build());
    assertThat(stored).hasValue(FormatLevel.FIRST);

    message.getRaftBuilder().getAppendBuilder();
    network.received(link, fromListener, message.build());

    assertThat(stored).hasValue(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, false, 2", "true, true, 2", "false, false, 1", "false, true, 1"})
  void onlyAListenerTakesAListenersLevelAlongWithItsData(
      boolean onListener, boolean checkpoint, int expected) {
    PeerNetwork network = network(onListener);
    PeerLink link =
        new PeerLink(network, new Peer("other", "127.0.0.1:2"), Lane.STREAM, FormatLevel.NEWEST);
    PeerMessage.Builder follow = PeerMessage.newBuilder();
    follow.getRelayBuilder().getFollowBuilder();
    PeerMessage.Builder data = PeerMessage.newBuilder();
    var _ =
        checkpoint
            ? data.getCatchUpBuilder().getChunkBuilder()
            : data.getRelayBuilder().getFeedBuilder();

    network.received(
        link, true, PeerMessage.newBuilder().setRequiredLevel(FormatLevel.SECOND).build());
    network.received(link, true, follow.build());
    assertThat(stored).hasValue(FormatLevel.FIRST);
    network.received(link, true, data.build());
    assertThat(stored).hasValue(expected);
  }

  @Test
  void aSecondProcessOfAVoterIsRefusedUntilTheFirstHasGone() {
    PeerNetwork network = network(false);
    Peer first = new Peer("voter", "127.0.0.1:2");
    Peer second = new Peer("voter", "127.0.0.1:3");
    EmbeddedChannel link = adopt(network, first);
    assertThat(network.admit(link, first, false, 1, false)).isNull();

    assertThat(network.admit(new EmbeddedChannel(), second, false, 2, false))
        .startsWith("voter is already running at 127.0.0.1:2");
    assertThat(network.admit(new EmbeddedChannel(), second, true, 2, false))
        .as("a listener")
        .isNull();
    link.close();
    assertThat(network.admit(new EmbeddedChannel(), second, false, 2, false)).isNull();
    assertThat(network.admit(new EmbeddedChannel(), second, false, 2, false)).isNull();
  }

  @Test
  void aVoterOfAnotherHistoryDoesNotKeepItsNamesakeOut() {
    PeerNetwork network = network(true);
    Peer other = new Peer("voter", "127.0.0.1:2");
    Peer own = new Peer("voter", "127.0.0.1:3");
    EmbeddedChannel link = adopt(network, other);
    assertThat(network.admit(link, other, false, 1, false)).isNull();

    network.dismiss(link.pipeline().get(PeerLink.class));
    assertThat(network.admit(adopt(network, other), other, false, 1, false)).isNull();

    assertThat(network.admit(adopt(network, own), own, false, 2, false)).isNull();
    assertThat(network.admit(new EmbeddedChannel(), own, false, 3, false)).isNotNull();
  }

  @Test
  void aVoterOfAnotherHistoryDoesNotTakeItsNamesakesMessages() {
    PeerNetwork network = network(true);
    Peer own = new Peer("voter", "127.0.0.1:3");
    EmbeddedChannel ownLink = adopt(network, own);
    EmbeddedChannel otherLink = adopt(network, new Peer("voter", "127.0.0.1:2"));

    network.dismiss(otherLink.pipeline().get(PeerLink.class));
    network.send(own, Lane.STREAM, PeerMessage.getDefaultInstance());
    network.flush();

    assertThat(ownLink.outboundMessages()).hasSize(1);
    assertThat(otherLink.outboundMessages()).isEmpty();
  }

  @Test
  void aProcessThatFallsSilentLosesItsPlaceAndCannotComeBack() {
    PeerNetwork network = network(false);
    Peer voter = new Peer("voter", "127.0.0.1:2");
    EmbeddedChannel link = adopt(network, voter);
    link.freezeTime();
    assertThat(network.admit(link, voter, false, 1, false)).isNull();

    tick(link);
    assertThat(network.admit(new EmbeddedChannel(), voter, false, 2, false)).isNotNull();
    tick(link);
    assertThat(network.admit(new EmbeddedChannel(), voter, false, 2, false)).isNull();

    assertThat(link.isOpen()).isFalse();
    assertThat(network.admit(new EmbeddedChannel(), voter, false, 1, false)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
  void onlyUnusedLinksBetweenListenersAreClosed(
      boolean onListener, boolean toListener, boolean stays) {
    core.freezeTime();
    PeerNetwork network = network(onListener);
    Peer peer = new Peer("other", "127.0.0.1:2");
    EmbeddedChannel link = adopt(network, peer, toListener, Lane.STREAM);
    EmbeddedChannel crossed = adopt(network, peer, toListener, Lane.STREAM);

    sweep();
    assertThat(link.isOpen()).as("a new link").isTrue();
    sweep();

    assertThat(link.isOpen()).isEqualTo(stays);
    assertThat(crossed.isOpen()).isEqualTo(stays);
  }

  /** The replica would take the end of the idle one for the loss of its parent. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aMessageInEitherDirectionKeepsAllOfItsPeersLinks(boolean isSent) {
    core.freezeTime();
    PeerNetwork network = network(true);
    Peer parent = new Peer("parent", "127.0.0.1:2");
    EmbeddedChannel stream = adopt(network, parent, true, Lane.STREAM);
    EmbeddedChannel bulk = adopt(network, parent, true, Lane.BULK);
    EmbeddedChannel other = adopt(network, new Peer("other", "127.0.0.1:3"), true, Lane.STREAM);

    for (int sweeps = 0; sweeps < 4; sweeps++) {
      if (isSent) {
        network.send(parent, Lane.STREAM, PeerMessage.getDefaultInstance());
      } else {
        network.received(
            stream.pipeline().get(PeerLink.class), true, PeerMessage.getDefaultInstance());
      }
      sweep();
    }
    assertThat(List.of(stream, bulk)).allMatch(EmbeddedChannel::isOpen);
    assertThat(other.isOpen()).isFalse();

    sweep();
    assertThat(List.of(stream, bulk)).noneMatch(EmbeddedChannel::isOpen);
  }

  private void sweep() {
    core.advanceTimeBy(UnusedLinks.SWEEP_MS, TimeUnit.MILLISECONDS);
    core.runPendingTasks();
  }

  private static void tick(EmbeddedChannel link) {
    link.advanceTimeBy(1, TimeUnit.SECONDS);
    link.runPendingTasks();
  }

  @ParameterizedTest
  @CsvSource({"lower, false, true", "upper, false, false", "lower, true, false"})
  void ofTwoNodesWithCrossedLinksOneFollowsTheOther(String id, boolean closed, boolean follows) {
    PeerNetwork network = network(false);
    Peer peer = new Peer(id, "127.0.0.1:2");
    EmbeddedChannel ours = adopt(network, peer);
    EmbeddedChannel theirs = adopt(network, peer);
    PeerLink theirLink = theirs.pipeline().get(PeerLink.class);
    if (closed) {
      theirs.close();
      core.runPendingTasks();
    }

    network.received(theirLink, false, PeerMessage.getDefaultInstance());
    network.send(peer, Lane.STREAM, PeerMessage.getDefaultInstance());
    network.flush();

    assertThat(ours.outboundMessages()).hasSize(follows ? 0 : 1);
    assertThat(theirs.outboundMessages()).hasSize(follows ? 1 : 0);
  }

  @Test
  void theReplicaHearsHowMuchHasComeOfAMessageThatIsSlowToArrive() {
    PeerNetwork network = network(false);
    List<Object> reports = new ArrayList<>();
    network.deliverTo(
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, args) -> {
                  if (method.getName().equals("onArriving")) {
                    reports.add(args[1]);
                  }
                  return null;
                }));
    EmbeddedChannel link = adopt(network, new Peer("leader", "127.0.0.1:2"));
    link.pipeline()
        .addBefore(link.pipeline().context(PeerLink.class).name(), "frames", Frames.decoder(1000));
    link.freezeTime();
    PeerMessage.Builder message = PeerMessage.newBuilder();
    message
        .getRaftBuilder()
        .getAppendBuilder()
        .addEntriesBuilder()
        .setPayload(ByteString.copyFrom(new byte[300]));

    for (int repeat = 0; repeat < 2; repeat++) {
      ByteBuf frame = Unpooled.buffer();
      Frames.write(frame, message.build());
      while (frame.isReadable()) {
        link.writeInbound(frame.readBytes(Math.min(100, frame.readableBytes())));
        link.advanceTimeBy(20, TimeUnit.MILLISECONDS);
      }
    }

    assertThat(reports).containsExactly(200L, 300L, 200L, 300L);
  }

  private EmbeddedChannel adopt(PeerNetwork network, Peer peer) {
    return adopt(network, peer, false, Lane.STREAM);
  }

  private EmbeddedChannel adopt(PeerNetwork network, Peer peer, boolean isListener, Lane lane) {
    EmbeddedChannel channel = new EmbeddedChannel();
    network.adopt(channel, peer, isListener, FormatLevel.NEWEST, lane);
    channel.runPendingTasks();
    core.runPendingTasks();
    return channel;
  }

  private PeerNetwork network(boolean onListener) {
    EventLoop loop = core.eventLoop();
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
    network.deliverTo(
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, _) ->
                    method.getName().equals("formatLevel") ? FormatLevel.FIRST : null));
    return network;
  }
}
