package quarry.meta.server.net;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.consensus.wire.PeerMessage;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Release;
import quarry.meta.protocol.wire.Welcome;

/**
 * One connection to another node, on one lane, used in both directions. Sending is called on the
 * core thread, and the handler methods on the channel's loop.
 */
@ChannelHandler.Sharable // Each address of a name is tried on a channel of its own.
final class PeerLink extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);

  /** Held while connecting. Senders repeat what is lost, so few are worth keeping. */
  private static final int MAX_UNSENT_MESSAGES = 1024;

  /** After a partition, a new connection works long before TCP would retransmit on the old one. */
  private static final int UNACKNOWLEDGED_TIMEOUT_MS = 3_000;

  /** Above any sender's window, so that only a peer that has stopped reading gets there. */
  private static final WriteBufferWaterMark BACKLOG = new WriteBufferWaterMark(32 << 20, 64 << 20);

  private final PeerNetwork network;
  private final Lane lane;
  private final long createdNanos = System.nanoTime();
  private final Arrivals arrivals = new Arrivals(this::onArriving);
  private volatile Peer peer;
  private volatile int newestLevel;
  private volatile boolean greeted;
  private boolean saysListener;
  private boolean refused;
  private boolean used = true;
  private int noticedLevel = FormatLevel.FIRST;
  private @Nullable Channel channel;
  private List<PeerMessage> unsent = new ArrayList<>();
  private Segments counted = Segments.NONE;

  /**
   * @param newestLevel one that the peer reads, or else refuses the connection for
   */
  PeerLink(PeerNetwork network, Peer peer, Lane lane, int newestLevel) {
    this.newestLevel = newestLevel;
    this.network = network;
    this.peer = peer;
    this.lane = lane;
  }

  @Nullable Channel channel() {
    return channel;
  }

  /** Sets the socket options of a channel that will carry a link. */
  static void configure(Channel channel) {
    channel.config().setWriteBufferWaterMark(BACKLOG);
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
  }

  /** The peer has introduced itself. On loopback, its own word is all that tells its role. */
  void greeted(Peer named, boolean asListener, int level) {
    newestLevel = level;
    peer = named;
    saysListener = asListener;
    greeted = true;
  }

  boolean saysListener() {
    return saysListener;
  }

  Peer peer() {
    return peer;
  }

  /** The highest format level that the peer is known to read. */
  int newestLevel() {
    return newestLevel;
  }

  /** The format level that the peer has said its later messages may use. */
  int noticedLevel() {
    return noticedLevel;
  }

  void setNoticedLevel(int level) {
    noticedLevel = level;
  }

  boolean isOpen() {
    return channel != null && channel.isActive();
  }

  boolean isGreeted() {
    return greeted;
  }

  Lane lane() {
    return lane;
  }

  long ageNanos() {
    return System.nanoTime() - createdNanos;
  }

  void noteUse() {
    used = true;
  }

  /** Whether the link is new, or has carried a message since the last call. */
  boolean takeUse() {
    boolean was = used;
    used = false;
    return was;
  }

  /** Those since the last call. */
  Segments takeSegments() {
    Segments before = counted;
    counted = channel == null ? before : Segments.of(channel, before);
    return counted.minus(before);
  }

  void connected(Channel connected) {
    channel = connected;
    connected.pipeline().addFirst(new Keepalive(this));
    if (lane == Lane.STREAM) {
      connected.pipeline().addFirst(arrivals);
    }
    flush();
  }

  /** Returns whether this is the first message since the last flush. */
  boolean enqueue(PeerMessage message) {
    if (channel == null && unsent.size() >= MAX_UNSENT_MESSAGES) {
      return false;
    }
    unsent.add(message);
    return unsent.size() == 1;
  }

  /** As {@link #enqueue}, for a message that must not be dropped or overtaken. */
  boolean enqueueFirst(PeerMessage message) {
    unsent.addFirst(message);
    return unsent.size() == 1;
  }

  void flush() {
    Channel out = channel;
    if (out == null || unsent.isEmpty()) {
      return;
    }
    List<PeerMessage> messages = unsent;
    unsent = new ArrayList<>();
    if (newestLevel < network.requiredLevel()) {
      out.close();
    } else if (out.eventLoop().inEventLoop()) {
      write(out, messages);
    } else {
      out.eventLoop().execute(() -> write(out, messages));
    }
  }

  void close() {
    if (channel != null) {
      channel.close();
    }
  }

  /** Logs why this link cannot be made. Safe on any thread. */
  void warn(String reason) {
    network.refused(peer, reason);
  }

  private static void write(Channel out, List<PeerMessage> messages) {
    if (!out.isWritable()) {
      // Closing tells both sides that messages were lost, and frees what is queued.
      out.close();
      return;
    }
    int bytes = 0;
    for (PeerMessage message : messages) {
      bytes += Integer.BYTES + message.getSerializedSize();
    }
    ByteBuf frames = out.alloc().ioBuffer(bytes);
    for (PeerMessage message : messages) {
      Frames.write(frames, message);
    }
    out.writeAndFlush(frames, out.voidPromise());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    arrivals.onFrame();
    if (refused) {
      return;
    }
    if (!greeted) {
      onWelcome(context, Frames.parse(frame, Welcome.parser()));
      return;
    }
    if (!frame.isReadable()) {
      return; // A keepalive.
    }
    // Payloads stay slices of this one array, instead of being copied out of it.
    CodedInputStream in =
        UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(frame)).newCodedInput();
    in.enableAliasing(true);
    network.received(this, saysListener, PeerMessage.parseFrom(in));
  }

  private void onArriving(long bytes) {
    if (greeted) {
      network.arriving(peer, bytes);
    }
  }

  private void onWelcome(ChannelHandlerContext context, Welcome welcome) {
    Peer answerer = new Peer(welcome.getNodeId(), peer.address());
    String objection = welcome.getRefusal();
    if (!peer.id().isEmpty() && !peer.id().equals(welcome.getNodeId())) {
      objection = "it is " + welcome.getNodeId() + ", not " + peer.id();
      network.mistaken(peer, welcome.getNodeId());
    } else if (!Release.isSupported(welcome)) {
      objection = Release.TOO_OLD;
    } else if (objection.isEmpty()) {
      objection =
          network.admit(
              context.channel(),
              answerer,
              welcome.getListener(),
              welcome.getProcessId(),
              welcome.getMayBeRetired());
    }
    if (objection != null) {
      warn(objection);
      refused = true;
      context.close();
      return;
    }
    greeted(answerer, welcome.getListener(), welcome.getNewestLevel());
    network.welcomed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause.getCause() instanceof SSLException tls) {
      warn("TLS failed: " + tls.getMessage());
    }
    LOG.debug("Closing the link to {}: {}", peer, cause.toString());
    context.close();
  }
}
