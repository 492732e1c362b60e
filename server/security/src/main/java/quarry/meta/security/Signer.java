package quarry.meta.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x509.Extension;
import quarry.meta.client.CredentialFolder;
import quarry.meta.files.Presence;
import quarry.meta.protocol.Revocations;

/**
 * A key that signs certificates and revocations.
 *
 * @param chain its certificate, and then any that lead to a company's root
 */
record Signer(PrivateKey key, List<X509Certificate> chain) {
  /** The key and chain of an authority that has replaced the first, in one file to swap at once. */
  static final String FILE = "signer.pem";

  private static final Duration TRIAL = Duration.ofHours(1);

  static Signer of(CredentialFolder authority) throws IOException {
    Path file = authority.path().resolve(FILE);
    return Presence.exists(file)
        ? read(file)
        : new Signer(authority.key(), List.of(authority.authority()));
  }

  static Signer read(Path file) throws IOException {
    String text = Files.readString(file);
    return new Signer(
        Certificates.readKey(file), parse(text.substring(text.indexOf("-----BEGIN CERTIFICATE"))));
  }

  static Signer generate(String clusterId) throws IOException {
    KeyPair key = Certificates.newKey();
    return new Signer(key.getPrivate(), parse(Certificates.authority(clusterId, key)));
  }

  /** Takes a company's files, if what they sign would be accepted. */
  static Signer adopt(Path certificate, Path key) throws IOException {
    Signer signer =
        new Signer(Certificates.readKey(key), CredentialFolder.readCertificates(certificate));
    X509Certificate own = signer.certificate();
    boolean[] usage = own.getKeyUsage();
    int keyCertSign = 5;
    if (own.getBasicConstraints() < 0 || (usage != null && !usage[keyCertSign])) {
      throw new IllegalArgumentException(
          "the first certificate in " + certificate + " may not sign others");
    }
    if (!Set.of("RSA", "EC").contains(own.getPublicKey().getAlgorithm())) {
      throw new IllegalArgumentException(
          "the first certificate in " + certificate + " must have a plain RSA or EC key");
    }
    try {
      own.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(certificate + " is not valid now: " + e.getMessage(), e);
    }
    try {
      Revocations.parse(Revocations.sign(Set.of(), signer.key).text(), List.of(own));
    } catch (GeneralSecurityException | IllegalStateException e) {
      throw new IllegalArgumentException(
          key + " is not the RSA or EC key of the first certificate in " + certificate, e);
    }
    if (signer.chain.stream().noneMatch(Signer::isRoot)) {
      throw new IllegalArgumentException(
          "add the chain up to your root to " + certificate + "; HTTPS clients need it");
    }
    return signer;
  }

  private static boolean isRoot(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
  }

  X509Certificate certificate() {
    return chain.getFirst();
  }

  Instant end() {
    return certificate().getNotAfter().toInstant();
  }

  String text() throws IOException {
    return Certificates.pem(key) + Certificates.pem(chain);
  }

  /** Returns a certificate that ends no later than this one, and what leads from it to a root. */
  String issue(Holder holder, PublicKey holdersKey, List<String> hosts, Duration lifetime)
      throws IOException {
    Duration left = Duration.between(Instant.now(), end());
    if (left.isNegative()) {
      throw new IllegalArgumentException(
          "the authority ended at " + end() + ". Run 'credentials replace-authority'");
    }
    Duration granted = lifetime.compareTo(left) < 0 ? lifetime : left;
    List<X509Certificate> intermediates = chain.stream().filter(each -> !isRoot(each)).toList();
    return Certificates.issue(holder, holdersKey, hosts, granted, certificate(), key)
        + Certificates.pem(intermediates);
  }

  /**
   * Refuses hosts that the name constraints forbid, since HTTPS clients would then refuse the node
   * under its other names too.
   */
  void requirePermits(Holder holder, List<String> hosts) throws IOException {
    if (holder.role().isNode()
        && !hosts.isEmpty()
        && chain.stream().anyMatch(Signer::constrainsNames)
        && isUsableFor(holder)) {
      requireUsableFor(holder, hosts);
    }
  }

  /** Earlier releases tried no authority, and a cluster without HTTPS clients can run under any. */
  private boolean isUsableFor(Holder node) throws IOException {
    if (chain.stream().noneMatch(Signer::isRoot)) {
      return false;
    }
    try {
      requireUsableFor(node, List.of());
      return true;
    } catch (IllegalArgumentException refused) {
      return false;
    }
  }

  private static boolean constrainsNames(X509Certificate authority) {
    return authority.getExtensionValue(Extension.nameConstraints.getId()) != null;
  }

  /** Signs a trial certificate for a node, and validates it up to the root, as HTTPS clients do. */
  void requireUsableFor(Holder node, List<String> hosts) throws IOException {
    PublicKey trialKey = Certificates.newKey().getPublic();
    List<X509Certificate> path = new ArrayList<>(parse(issue(node, trialKey, hosts, TRIAL)));
    X509Certificate root = chain.stream().filter(Signer::isRoot).findFirst().orElseThrow();
    // Java applies the constraints of a path, and not those of its anchor.
    if (constrainsNames(root)) {
      path.add(root);
    }
    try {
      PKIXParameters trusted = new PKIXParameters(Set.of(new TrustAnchor(root, null)));
      trusted.setRevocationEnabled(false);
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(path), trusted);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "clients would refuse the certificate that this authority signs for %s, with the names %s: %s"
              .formatted(node.name(), CertifiedHosts.of(path.getFirst()), e.getMessage()),
          e);
    }
  }

  private static List<X509Certificate> parse(String pem) throws IOException {
    try {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)))
          .stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (GeneralSecurityException e) {
      throw new IOException("the authority's certificate is damaged", e);
    }
  }
}
