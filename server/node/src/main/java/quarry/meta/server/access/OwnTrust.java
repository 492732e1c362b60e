package quarry.meta.server.access;

import io.netty.handler.ssl.SslContext;
import java.util.Set;
import quarry.meta.client.transport.NodeTrust;
import quarry.meta.security.NodeSecurity;

/** Has the node's own client, which forwards writes, go by the node's list of revocations. */
record OwnTrust(NodeSecurity security, RevocationList list) implements NodeTrust {
  @Override
  public SslContext get() {
    return security.outgoingTls();
  }

  @Override
  public String clusterId() {
    return security.self().clusterId();
  }

  @Override
  public Set<String> revoked() {
    return security.revocations().keyIds();
  }

  @Override
  public void offer(String signedList) {
    list.offer(signedList);
  }

  @Override
  public void reread() {
    // CredentialReloader does this for the whole node.
  }

  @Override
  public boolean guardsOtherLinks() {
    return true;
  }
}
