package quarry.meta.server.net;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Release;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.PeerHello;
import quarry.meta.protocol.wire.Welcome;
import quarry.meta.requests.OutdatedCallers;
import quarry.meta.requests.connection.WriteDoor;
import quarry.meta.security.Holder;
import quarry.meta.server.access.Access;

/** Greets each new connection on the native port, and hands it on as a client's or a peer's. */
public final class NativePort {
  /** A lane's number on the wire is its place here. */
  static final List<Lane> LANES = List.of(Lane.CONTROL, Lane.STREAM, Lane.BULK);

  static final int HELLO_TIMEOUT_SECONDS = 10;

  /** Room for the longest ids and address. Nothing longer is read from a caller that is unknown. */
  static final int HELLO_BYTES = 2048;

  private static final String TOO_OLD =
      "release "
          + Release.CURRENT
          + " works only with "
          + Release.OLDEST_SUPPORTED
          + " and later; upgrade this node";

  private final Welcome welcome;
  private final RequestHandler requests;
  private final WriteDoor door;
  private final PeerNetwork peers;
  private final Replica replica;
  private final Access access;
  private final IntSupplier directoryVersion;
  private final OldPrograms oldPrograms;

  public NativePort(
      String clusterId,
      String nodeId,
      RequestHandler requests,
      WriteDoor door,
      PeerNetwork peers,
      Replica replica,
      Access access,
      IntSupplier directoryVersion,
      OutdatedCallers outdatedCallers) {
    this.welcome =
        Welcome.newBuilder()
            .setProtocolVersion(Frames.PROTOCOL_VERSION)
            .setNewestLevel(FormatLevel.NEWEST)
            .setRelease(Release.CURRENT)
            .setKnowsEras(true)
            .setClusterId(clusterId)
            .setNodeId(nodeId)
            .setListener(peers.isOnListener())
            .setProcessId(peers.processId())
            .build();
    this.requests = requests;
    this.door = door;
    this.peers = peers;
    this.replica = replica;
    this.access = access;
    this.directoryVersion = directoryVersion;
    this.oldPrograms = new OldPrograms(peers::requiredLevel, outdatedCallers);
  }

  public void install(ChannelPipeline pipeline, ConnectionBudget budget, Handshakes handshakes) {
    ChannelHandler decoder = Frames.decoder(HELLO_BYTES);
    handshakes.begin(pipeline, () -> pipeline.addLast(decoder, new Greeter(decoder, budget)));
  }

  static ChannelFuture sendFrame(Channel channel, MessageLite message) {
    ByteBuf frame = channel.alloc().ioBuffer();
    Frames.write(frame, message);
    return channel.writeAndFlush(frame);
  }

  private @Nullable String objectionTo(Hello hello) {
    int newest = hello.hasPeer() ? FormatLevel.NEWEST : Frames.PROTOCOL_VERSION;
    if (hello.getProtocolVersion() < 1 || hello.getProtocolVersion() > newest) {
      return "this node speaks protocol version " + newest + " at most";
    }
    if (!hello.hasPeer()) {
      return null;
    }
    String tooOld = objectionToRelease(hello);
    if (tooOld != null) {
      return tooOld;
    }
    if (!hello.getPeer().getClusterId().equals(welcome.getClusterId())) {
      return "this node belongs to another cluster, " + welcome.getClusterId();
    }
    String wanted = hello.getPeer().getToNodeId();
    if (!wanted.isEmpty() && !wanted.equals(welcome.getNodeId())) {
      return "this is " + welcome.getNodeId() + ", not " + wanted;
    }
    return Integer.compareUnsigned(hello.getPeer().getLane(), LANES.size()) < 0
        ? null
        : "unknown lane";
  }

  /** Why a node may not run beside this one, or null. */
  private @Nullable String objectionToRelease(Hello hello) {
    if (!Release.isSupported(hello)) {
      return TOO_OLD;
    }
    return hello.getNewestLevel() < peers.requiredLevel()
        ? "the cluster is at format level " + peers.requiredLevel() + "; upgrade this node"
        : null;
  }

  private RequestHandler handlerFor(Channel channel, Hello hello) {
    if (!access.isNode(channel) || hello.getNewestLevel() >= FormatLevel.NEWEST) {
      RequestHandler marked = oldPrograms.marking(hello, hostOf(channel), requests);
      return access.restrict(
          channel,
          Release.isSupported(hello) ? marked : oldPrograms.limit(hello, hostOf(channel), marked));
    }
    // An old node forwards its callers' writes as a client, having judged them by its own rules.
    RequestHandler allowed = access.restrict(channel, requests);
    return call -> {
      String objection = objectionToRelease(hello);
      if (objection != null) {
        call.finish(Replies.unavailable(objection));
      } else {
        allowed.handle(call);
      }
    };
  }

  private static String hostOf(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "an unknown host";
  }

  private static String credentialOf(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? ""
          : Holder.of((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]).keyId();
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("a caller was admitted without a certificate", e);
    }
  }

  private final class Greeter extends SimpleChannelInboundHandler<ByteBuf> {
    private final ChannelHandler decoder;
    private final ConnectionBudget budget;
    private @Nullable Future<?> deadline;
    private boolean answered;

    Greeter(ChannelHandler decoder, ConnectionBudget budget) {
      this.decoder = decoder;
      this.budget = budget;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      deadline =
          context
              .executor()
              .schedule(
                  () -> refuse(context, "no Hello arrived"),
                  HELLO_TIMEOUT_SECONDS,
                  TimeUnit.SECONDS);
    }

    /** Left waiting, the task would keep a closed connection's memory. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      Objects.requireNonNull(deadline).cancel(false);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
        throws InvalidProtocolBufferException {
      if (answered) {
        return;
      }
      Hello hello = Frames.parse(frame, Hello.parser());
      String objection = objectionTo(hello);
      PeerHello peer = hello.getPeer();
      Peer caller = new Peer(peer.getNodeId(), peer.getAddress());
      if (objection == null) {
        objection =
            hello.hasPeer()
                ? peers.admit(
                    context.channel(),
                    caller,
                    peer.getListener(),
                    peer.getProcessId(),
                    peer.getMayBeRetired())
                : access.admit(context.channel(), null);
      }
      if (objection == null && !findRoom(context.channel(), hello)) {
        objection = ConnectionBudget.TOO_MANY_CONNECTIONS;
      }
      if (objection != null) {
        refuse(context, objection);
        return;
      }
      answered = true;
      Channel channel = context.channel();
      channel.pipeline().remove(this);
      if (hello.hasPeer()) {
        sendFrame(
            channel,
            welcome.toBuilder().setMayBeRetired(peers.retiredMachines().mayBeRetired()).build());
        channel.pipeline().addLast(Frames.decoder(Limits.FRAME_BYTES));
        peers.adopt(
            channel, caller, peer.getListener(), hello.getNewestLevel(), LANES.get(peer.getLane()));
      } else {
        ClientNews news =
            new ClientNews(
                access,
                hello,
                directoryVersion,
                reply -> sendFrame(channel, reply),
                handlerFor(channel, hello));
        sendFrame(
            channel,
            welcome.toBuilder()
                .setRevocations(news.take())
                .setVotersAdded(replica.votersAdded())
                .setHistoryId(replica.gate().historyId())
                .build());
        channel.pipeline().addLast(new ClientChannel(channel, budget, door, news));
      }
      // This passes on whatever followed the Hello.
      channel.pipeline().remove(decoder);
    }

    /** A node forwards writes as a client, and must not lose its place to one. */
    private boolean findRoom(Channel channel, Hello hello) {
      if (hello.hasPeer() || access.isNode(channel)) {
        return budget.admitPeer();
      }
      String credential = credentialOf(channel);
      return access.isAdmin(channel)
          ? budget.admitAdmin(credential)
          : budget.admitClient(credential, hello.getHasWrite(), () -> false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof DecoderException || cause instanceof InvalidProtocolBufferException) {
        refuse(context, "this is the native port, and the first frame must be a Hello");
      } else {
        context.close();
      }
    }

    private void refuse(ChannelHandlerContext context, String reason) {
      if (!answered) {
        answered = true;
        boolean denied = access.isRevokedClient(context.channel());
        sendFrame(
                context.channel(), welcome.toBuilder().setRefusal(reason).setDenied(denied).build())
            .addListener(ChannelFutureListener.CLOSE);
      }
    }
  }
}
