package quarry.meta.client.transport;

import io.netty.handler.ssl.SslHandler;
import java.util.HashMap;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;

/** What the certificate that a node has shown says of it. */
record NodeCertificate(String clusterId, String keyId, boolean isVoter) {
  static NodeCertificate of(SslHandler tls)
      throws SSLPeerUnverifiedException, InvalidNameException {
    Map<String, String> parts = new HashMap<>();
    String subject = tls.engine().getSession().getPeerPrincipal().getName();
    for (Rdn part : new LdapName(subject).getRdns()) {
      parts.put(part.getType(), part.getValue().toString());
    }
    return new NodeCertificate(
        parts.getOrDefault("O", ""),
        parts.getOrDefault("UID", ""),
        "voter".equals(parts.get("OU")));
  }
}
