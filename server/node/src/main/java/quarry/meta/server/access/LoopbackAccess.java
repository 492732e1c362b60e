package quarry.meta.server.access;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.Revocations;

/** For a node that listens on loopback only: it trusts every process on its machine. */
public record LoopbackAccess(Credentials httpCredentials) implements Access {
  @Override
  public void keepIn(Path dataFolder, @Nullable Path watermarkFolder) {}

  @Override
  public RequestHandler attach(ClusterState cluster, RequestHandler requests) {
    return requests;
  }

  @Override
  public void protect(Link link, ChannelPipeline pipeline) {}

  @Override
  public @Nullable String admit(Channel channel, @Nullable String nodeId) {
    return null;
  }

  @Override
  public boolean isCertifiedAt(long millis) {
    return true;
  }

  @Override
  public boolean isVoter(String nodeId) {
    return true;
  }

  @Override
  public boolean isNode(Channel channel) {
    return false;
  }

  @Override
  public boolean isAdmin(Channel channel) {
    return false;
  }

  @Override
  public boolean isRevokedClient(Channel channel) {
    return false;
  }

  @Override
  public RequestHandler restrict(Channel channel, RequestHandler requests) {
    return requests;
  }

  @Override
  public List<String> hosts() {
    return List.of();
  }

  @Override
  public QuarryClient.Builder identify(QuarryClient.Builder client) {
    return client;
  }

  @Override
  public String revocations() {
    return "";
  }

  @Override
  public @Nullable Revocations revocationsBeyond(int known) {
    return null;
  }

  @Override
  public void offerRevocations(String list) {}

  @Override
  public void onRevocations(Runnable spread) {}

  @Override
  public void close() {}
}
