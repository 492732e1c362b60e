package quarry.meta.security;

import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/**
 * Whom a certificate names.
 *
 * @param keyId random; kept by a renewal, and what a revocation names
 */
public record Holder(String clusterId, String name, Role role, String keyId) {
  /**
   * Ids that start with this are voters', and no others are. So a listener's credential, which any
   * number of nodes may share, can be kept from ever naming a voter without knowing the membership.
   */
  public static final String VOTER_PREFIX = "voter-";

  public Holder {
    if (!name.matches("[A-Za-z0-9][\\w.-]{0,63}")) {
      throw new IllegalArgumentException(
          "a credential's name is 1 to 64 of A-Z a-z 0-9 _ . - and starts with a letter or digit");
    }
    if (isVoterId(name) != (role == Role.VOTER)) {
      throw new IllegalArgumentException(
          "voters' names, and no others, start with " + VOTER_PREFIX);
    }
  }

  /** Reads a certificate that the authority has been found to have signed. */
  public static Holder of(X509Certificate certificate) {
    Map<String, String> parts = new HashMap<>();
    try {
      for (Rdn part : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        parts.put(part.getType(), part.getValue().toString());
      }
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("not a quarry-meta certificate", e);
    }
    return new Holder(
        parts.getOrDefault("O", ""),
        parts.getOrDefault("CN", ""),
        Role.valueOf(parts.getOrDefault("OU", "").toUpperCase(Locale.ROOT)),
        parts.getOrDefault("UID", ""));
  }

  public static boolean isVoterId(String nodeId) {
    return nodeId.startsWith(VOTER_PREFIX);
  }

  /** Whether this credential may speak as a node with that id. */
  public boolean mayBe(String nodeId) {
    return role == Role.VOTER ? name.equals(nodeId) : role == Role.LISTENER && !isVoterId(nodeId);
  }

  X500Principal subject() {
    return new X500Principal(
        "CN=%s,UID=%s,OU=%s,O=%s".formatted(name, keyId, role, Rdn.escapeValue(clusterId)));
  }
}
