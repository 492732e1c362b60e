package quarry.meta.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.Dialing;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Release;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.PeerHello;
import quarry.meta.server.access.Access;

/** Opens a link's connection, and introduces this node on it. Never blocks its caller. */
final class PeerDialer {
  /**
   * Looking a name up blocks, which the core thread must not. Each route has one look-up at most.
   */
  static final Executor RESOLVER =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolve").daemon().factory());

  private final PeerHello introduction;
  private final RetiredMachines retired;
  private final Access access;

  PeerDialer(
      String clusterId,
      Peer self,
      boolean listener,
      long processId,
      RetiredMachines retired,
      Access access) {
    this.introduction =
        PeerHello.newBuilder()
            .setClusterId(clusterId)
            .setNodeId(self.id())
            .setAddress(self.address())
            .setListener(listener)
            .setProcessId(processId)
            .build();
    this.retired = retired;
    this.access = access;
  }

  /** Calls exactly one of the callbacks, later and on any thread. */
  void dial(PeerLink link, EventLoop loop, Consumer<Channel> onConnected, Runnable onFailed) {
    RESOLVER.execute(
        () -> {
          try {
            Dialing.connect(
                bootstrap(link, loop),
                Dialing.lookUp(link.peer().address()),
                channel -> {
                  NativePort.sendFrame(channel, hello(link));
                  onConnected.accept(channel);
                },
                cause -> onFailed.run());
          } catch (IllegalArgumentException | UnknownHostException e) {
            // The address is another node's word, so a bad one must fail no more than this link.
            link.warn(e.toString());
            onFailed.run();
          }
        });
  }

  private Bootstrap bootstrap(PeerLink link, EventLoop loop) {
    return Sockets.dialer(loop)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                PeerLink.configure(channel);
                access.protect(Access.Link.PEER_OUT, channel.pipeline());
                channel.pipeline().addLast(Frames.decoder(Limits.FRAME_BYTES), link);
              }
            });
  }

  private Hello hello(PeerLink link) {
    return Hello.newBuilder()
        .setProtocolVersion(link.newestLevel())
        .setNewestLevel(FormatLevel.NEWEST)
        .setRelease(Release.CURRENT)
        .setPeer(
            introduction.toBuilder()
                .setMayBeRetired(retired.mayBeRetired())
                .setToNodeId(link.peer().id())
                .setLane(NativePort.LANES.indexOf(link.lane())))
        .build();
  }
}
