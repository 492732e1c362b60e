package quarry.meta.server.access;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.QuarryClient;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.security.Holder;
import quarry.meta.security.NodeSecurity;
import quarry.meta.security.Revocations;

/**
 * TLS on every port, and a certificate from every caller of the native one. A revocation closes the
 * holder's open connections, and spreads from peer to peer.
 */
public final class TlsAccess implements Access {
  private static final Logger LOG = LoggerFactory.getLogger(TlsAccess.class);
  private static final Duration EXPIRY_NOTICE = Duration.ofDays(30);

  private final NodeSecurity security;
  private final Map<Channel, Holder> admitted = new ConcurrentHashMap<>();
  private final ScheduledExecutorService files =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("credentials", true));
  private volatile Runnable spread = () -> {};

  public TlsAccess(NodeSecurity security) {
    this.security = security;
    files.scheduleWithFixedDelay(this::warnOfExpiry, 0, 6, TimeUnit.HOURS);
  }

  @Override
  public void protect(Link link, ChannelPipeline pipeline) {
    SslContext context =
        switch (link) {
          case NATIVE_IN -> security.nativeTls();
          case HTTP_IN -> security.httpTls();
          case PEER_OUT -> security.outgoingTls();
        };
    SslHandler tls = context.newHandler(pipeline.channel().alloc());
    // Peers learn of a failure from the close, which must not wait behind unsent data.
    tls.setCloseNotifyFlushTimeoutMillis(100);
    pipeline.addLast(tls);
  }

  @Override
  public @Nullable String admit(Channel channel, @Nullable String nodeId) {
    Holder holder;
    try {
      var session = channel.pipeline().get(SslHandler.class).engine().getSession();
      holder = Holder.of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      return "no certificate was shown";
    }
    // Listed before the check, so that a revocation at this very moment still finds it.
    admitted.put(channel, holder);
    channel.closeFuture().addListener(closed -> admitted.remove(channel));
    if (security.isRevoked(holder.keyId())) {
      return "the credential " + holder.name() + " has been revoked";
    }
    return nodeId == null || holder.mayBe(nodeId)
        ? null
        : "the %s credential %s cannot speak as that node".formatted(holder.role(), holder.name());
  }

  @Override
  public boolean isVoter(String nodeId) {
    return Holder.isVoterId(nodeId);
  }

  @Override
  public boolean isNode(Channel channel) {
    Holder holder = admitted.get(channel);
    return holder != null && holder.role().isNode();
  }

  @Override
  public RequestHandler restrict(Channel channel, RequestHandler requests) {
    Holder holder = admitted.get(channel);
    return (request, done) -> {
      if (holder == null || !holder.role().permits(request)) {
        done.accept(Replies.error(ErrorCode.ACCESS_DENIED, "this credential's role forbids that"));
      } else if (request.getAdmin().hasRevocations()) {
        done.accept(adopt(request.getAdmin().getRevocations()));
      } else {
        requests.handle(request, done);
      }
    };
  }

  @Override
  public Credentials httpCredentials() {
    return new KeyCredentials(security);
  }

  @Override
  public List<String> hosts() {
    return security.hosts();
  }

  @Override
  public QuarryClient.Builder identify(QuarryClient.Builder client) {
    return client.tls(security::outgoingTls);
  }

  @Override
  public String revocations() {
    Revocations list = security.revocations();
    return list.keyIds().isEmpty() ? "" : list.text();
  }

  @Override
  public void offerRevocations(String list) {
    Reply outcome = adopt(list);
    if (outcome.getError() != ErrorCode.OK) {
      LOG.warn("Ignoring a peer's revocations: {}", outcome.getMessage());
    }
  }

  @Override
  public void onRevocations(Runnable spread) {
    this.spread = spread;
  }

  private Reply adopt(String list) {
    try {
      if (security.adopt(list)) {
        LOG.info("Revoked credentials: {} in all", security.revocations().keyIds().size());
        files.execute(this::save);
        spread.run();
        admitted.forEach(this::closeIfRevoked);
      }
      return Reply.getDefaultInstance();
    } catch (GeneralSecurityException e) {
      return Replies.error(ErrorCode.INVALID_ARGUMENT, "bad revocations: " + e.getMessage());
    }
  }

  private void closeIfRevoked(Channel channel, Holder holder) {
    if (security.isRevoked(holder.keyId())) {
      channel.close();
    }
  }

  private void save() {
    try {
      security.saveRevocations();
    } catch (IOException e) {
      LOG.error(
          "Cannot store the revocations; a restart must learn them from peers: {}", e.toString());
    }
  }

  private void warnOfExpiry() {
    try {
      Instant expires = security.expires();
      if (Instant.now().plus(EXPIRY_NOTICE).isAfter(expires)) {
        LOG.warn(
            "This node's certificate ends at {}; see 'quarry-meta credentials renew'", expires);
      }
    } catch (IOException e) {
      LOG.warn("Cannot read this node's certificate: {}", e.toString());
    }
  }

  @Override
  public void close() {
    files.close();
  }
}
