package quarry.meta.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The key ids that are no longer valid, signed by the authority, so that any node may pass the list
 * on. It only ever grows, so the newer of two includes the other. As text: a version line, one id a
 * line, and the signature of all that.
 */
public record Revocations(Set<String> keyIds, String text) {
  public static final String FILE = "revoked.txt";

  /** Begins the id of a set of adopted keys, which is revoked as a key id is. */
  public static final String ADOPTED = "adopted-";

  /**
   * Begins the id that names the list's cluster, since two clusters can have one authority. Release
   * 0.3.0 takes it for a key id, and lists are compared by length, so it counts as an id here too.
   */
  private static final String CLUSTER = "cluster:";

  /**
   * Begins the id by which the authority says that a root secret is its own. It revokes nothing.
   */
  private static final String SECRET = "secret:";

  private static final String HEADER = "quarry-meta revocations 1\n";

  public boolean includes(Revocations other) {
    return keyIds.containsAll(other.keyIds);
  }

  /** Returns the id that ties a list to a cluster. */
  public static String idOfCluster(String clusterId) {
    return CLUSTER + clusterId;
  }

  /** Returns the id that ties a root secret to the list's cluster. */
  public static String idOfSecret(String fingerprint) {
    return SECRET + fingerprint;
  }

  /** How many credentials and sets of adopted keys it revokes. */
  public long revokedCount() {
    return keyIds.stream().filter(id -> !id.startsWith(CLUSTER) && !id.startsWith(SECRET)).count();
  }

  /** Returns this list, unless it is another cluster's. An empty or older list names none. */
  public Revocations requireOf(String clusterId) throws GeneralSecurityException {
    for (String id : keyIds) {
      if (id.startsWith(CLUSTER) && !id.equals(idOfCluster(clusterId))) {
        throw new GeneralSecurityException(
            "a list of cluster %s, not of %s".formatted(id.substring(CLUSTER.length()), clusterId));
      }
    }
    if (!keyIds.isEmpty()
        && !keyIds.contains(idOfCluster(clusterId))
        && ClusterIds.namesItsFiles(clusterId)) {
      throw new GeneralSecurityException("a list of an older cluster, not of " + clusterId);
    }
    return this;
  }

  public static Revocations sign(Collection<String> keyIds, PrivateKey authority) {
    String body =
        new TreeSet<>(keyIds)
            .stream().map(id -> id + "\n").collect(Collectors.joining("", HEADER, ""));
    try {
      Signature signer = Signature.getInstance(signatureFor(authority));
      signer.initSign(authority);
      signer.update(body.getBytes(UTF_8));
      String signature = Base64.getEncoder().encodeToString(signer.sign());
      return new Revocations(Set.copyOf(keyIds), body + signature + "\n");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the authority's key", e);
    }
  }

  /** A copy by way of Windows changes the line ends, which the signature covers. */
  public static String textIn(Path folder) throws IOException {
    return Files.readString(folder.resolve(FILE)).replace("\r\n", "\n");
  }

  public static Revocations read(Path folder, List<X509Certificate> authorities)
      throws IOException {
    try {
      return parse(textIn(folder), authorities);
    } catch (GeneralSecurityException e) {
      throw new IOException(folder.resolve(FILE) + ": " + e.getMessage(), e);
    }
  }

  /** Reads a folder's list, and refuses another cluster's. */
  public static Revocations read(Path folder, List<X509Certificate> authorities, String clusterId)
      throws IOException {
    try {
      return read(folder, authorities).requireOf(clusterId);
    } catch (GeneralSecurityException e) {
      throw new IOException(folder.resolve(FILE) + ": " + e.getMessage(), e);
    }
  }

  public static Revocations parse(String text, List<X509Certificate> authorities)
      throws GeneralSecurityException {
    String body = text.substring(0, text.stripTrailing().lastIndexOf('\n') + 1);
    byte[] signature = decode(text.substring(body.length()).strip());
    if (!body.startsWith(HEADER)
        || authorities.stream()
            .noneMatch(authority -> isSigned(body, signature, authority.getPublicKey()))) {
      throw new GeneralSecurityException("not a list signed by this cluster's authority");
    }
    return new Revocations(Set.copyOf(body.substring(HEADER.length()).lines().toList()), text);
  }

  /** A company's authority may have an RSA key. */
  public static String signatureFor(Key key) {
    return key instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA";
  }

  private static boolean isSigned(String body, byte[] signature, PublicKey authority) {
    try {
      Signature verifier = Signature.getInstance(signatureFor(authority));
      verifier.initVerify(authority);
      verifier.update(body.getBytes(UTF_8));
      return verifier.verify(signature);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static byte[] decode(String signature) throws GeneralSecurityException {
    try {
      return Base64.getDecoder().decode(signature);
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException("the signature is malformed", e);
    }
  }
}
