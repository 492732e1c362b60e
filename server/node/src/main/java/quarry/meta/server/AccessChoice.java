package quarry.meta.server;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.Addresses;
import quarry.meta.security.Holder;
import quarry.meta.security.NodeSecurity;
import quarry.meta.security.Role;
import quarry.meta.server.access.Access;
import quarry.meta.server.access.LoopbackAccess;
import quarry.meta.server.access.TlsAccess;

/** A node either has credentials that fit its configuration, or stays on loopback. */
final class AccessChoice {
  /**
   * Kept while the node reopens its data folder. A file that it has refused since it started must
   * not stop it then.
   */
  private final Map<String, NodeSecurity> loaded = new HashMap<>();

  Access open(NodeConfig config) throws IOException {
    if (config.credentials() == null) {
      String host = Addresses.parse(config.listen()).getHostString();
      if (!InetAddress.getByName(host).isLoopbackAddress()) {
        throw new IllegalArgumentException(
            "without credentials, a node listens on loopback only; see 'quarry-meta init'");
      }
      return new LoopbackAccess(
          Credentials.loopback(LocalS3Key.ACCESS_KEY, LocalS3Key.secretOf(config)));
    }
    NodeSecurity security = loaded.get(config.credentials());
    if (security == null) {
      security = new NodeSecurity(Path.of(config.credentials()));
      loaded.put(config.credentials(), security);
    }
    Holder self = security.self();
    if (!self.clusterId().equals(config.clusterId())
        || !self.mayBe(config.id())
        || (self.role() == Role.VOTER) != (config.role() == NodeConfig.Role.VOTER)) {
      throw new IllegalArgumentException(
          "%s holds the %s credential %s of cluster %s, which does not fit node %s"
              .formatted(
                  config.credentials(), self.role(), self.name(), self.clusterId(), config.id()));
    }
    return new TlsAccess(security, InstantSource.system());
  }
}
