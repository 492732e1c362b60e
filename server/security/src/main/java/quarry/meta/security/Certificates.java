package quarry.meta.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import quarry.meta.client.CredentialFolder;
import quarry.meta.protocol.Revocations;

/** Makes P-256 keys and X.509 certificates, as PEM text. Nodes never load this class. */
final class Certificates {

  /** In every node's certificate, so that an HTTPS client can check a node whose host is not. */
  static final String ANY_NODE = "node.quarry-meta.internal";

  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(20 * 365);

  /** A machine whose clock is somewhat behind should accept a new certificate. */
  static final Duration BACKDATE = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private Certificates() {}

  static String randomHex(int bytes) {
    byte[] random = new byte[bytes];
    RANDOM.nextBytes(random);
    return HexFormat.of().withUpperCase().formatHex(random);
  }

  static KeyPair newKey() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks P-256", e);
    }
  }

  static String pem(PrivateKey key) {
    return pem("PRIVATE KEY", key.getEncoded());
  }

  static String pem(List<X509Certificate> certificates) throws IOException {
    StringBuilder text = new StringBuilder();
    try {
      for (X509Certificate certificate : certificates) {
        text.append(pem("CERTIFICATE", certificate.getEncoded()));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot write a certificate", e);
    }
    return text.toString();
  }

  /** Reads an RSA or EC key as OpenSSL and others save it, unless it is encrypted. */
  static PrivateKey readKey(Path file) throws IOException {
    CredentialFolder folder =
        new CredentialFolder(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    JcaPEMKeyConverter converter =
        new JcaPEMKeyConverter().setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC");
    try (PEMParser parser =
        new PEMParser(new StringReader(folder.readSecret(file.getFileName().toString())))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        if (block instanceof PrivateKeyInfo key) {
          return converter.getPrivateKey(key);
        } else if (block instanceof PEMKeyPair pair) {
          return converter.getPrivateKey(pair.getPrivateKeyInfo());
        }
      }
    }
    throw new IOException(file + " does not hold an unencrypted private key in PEM");
  }

  static String authority(String clusterId, KeyPair key) throws IOException {
    var name =
        new X500Principal(
            // HTTPS clients that trust two authorities tell them apart by name.
            "CN=quarry-meta authority %s,O=%s".formatted(randomHex(4), Rdn.escapeValue(clusterId)));
    X509v3CertificateBuilder certificate =
        builder(name, idOf(key.getPublic()), name, key.getPublic(), AUTHORITY_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return sign(certificate, key.getPrivate());
  }

  /** Only a node's certificate is valid for a server, so a client cannot pose as one. */
  static String issue(
      Holder holder,
      PublicKey key,
      List<String> hosts,
      Duration lifetime,
      X509Certificate authority,
      PrivateKey authorityKey)
      throws IOException {
    X500Principal issuer = authority.getSubjectX500Principal();
    KeyPurposeId[] purposes =
        holder.role().isNode()
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder certificate =
        builder(issuer, idOf(authority), holder.subject(), key, lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    if (holder.role().isNode()) {
      GeneralName[] names =
          Stream.concat(Stream.of(ANY_NODE), hosts.stream())
              .distinct()
              .map(Certificates::hostName)
              .toArray(GeneralName[]::new);
      certificate.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    return sign(certificate, authorityKey);
  }

  static GeneralName hostName(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,250}")) {
      throw new IllegalArgumentException("not a host name or an IP address: " + host);
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle takes no Instant.
  private static X509v3CertificateBuilder builder(
      X500Principal issuer,
      SubjectKeyIdentifier issuerId,
      X500Principal subject,
      PublicKey key,
      Duration lifetime)
      throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(BACKDATE)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(Extension.subjectKeyIdentifier, false, idOf(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new AuthorityKeyIdentifier(issuerId.getKeyIdentifier()));
  }

  /** An authority may name its key in any way, and what it signs must repeat that name. */
  private static SubjectKeyIdentifier idOf(X509Certificate authority) throws IOException {
    byte[] own = authority.getExtensionValue(Extension.subjectKeyIdentifier.getId());
    return own == null
        ? idOf(authority.getPublicKey())
        : SubjectKeyIdentifier.getInstance(JcaX509ExtensionUtils.parseExtensionValue(own));
  }

  private static SubjectKeyIdentifier idOf(PublicKey key) {
    try {
      return new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks SHA-1, which names keys", e);
    }
  }

  private static String sign(X509v3CertificateBuilder certificate, PrivateKey key)
      throws IOException {
    try {
      var signer = new JcaContentSignerBuilder(Revocations.signatureFor(key)).build(key);
      return pem("CERTIFICATE", certificate.build(signer).getEncoded());
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with the authority's key", e);
    }
  }

  private static String pem(String label, byte[] encoded) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
