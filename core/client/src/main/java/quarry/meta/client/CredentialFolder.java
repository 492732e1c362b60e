package quarry.meta.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * A folder made by {@code quarry-meta credentials add}: a key, its certificate, and the cluster's
 * certificate authority. Renewal replaces only the certificate, so it is one atomic step.
 */
public record CredentialFolder(Path path) {
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String KEY_FILE = "key.pem";

  private static final Pattern KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  /** The oldest of {@link #authorities}. */
  public X509Certificate authority() throws IOException {
    return authorities().get(0);
  }

  /** Those that are trusted: one, or two while it is being replaced. */
  public List<X509Certificate> authorities() throws IOException {
    return readCertificates(path.resolve(AUTHORITY_FILE));
  }

  /** The certificate, and after it those that lead to a company's root. */
  public List<X509Certificate> chain() throws IOException {
    return readCertificates(path.resolve(CERTIFICATE_FILE));
  }

  public X509Certificate certificate() throws IOException {
    return chain().get(0);
  }

  /** The cluster that the certificate was issued for. */
  String clusterId() throws IOException {
    try {
      return new LdapName(certificate().getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equals("O"))
              .map(part -> part.getValue().toString())
              .findAny()
              .orElse("");
    } catch (InvalidNameException e) {
      throw new IOException(path.resolve(CERTIFICATE_FILE) + " has a malformed subject", e);
    }
  }

  public PrivateKey key() throws IOException {
    Matcher pem = KEY.matcher(readSecret(KEY_FILE));
    try {
      byte[] encoded = Base64.getMimeDecoder().decode(pem.find() ? pem.group(1) : "");
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(path.resolve(KEY_FILE) + " does not hold a private key", e);
    }
  }

  /** Reads a file of this folder, but refuses one that every user of the machine can read. */
  public String readSecret(String name) throws IOException {
    Path file = path.resolve(name);
    PosixFileAttributeView posix = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    if (posix != null
        && posix.readAttributes().permissions().contains(PosixFilePermission.OTHERS_READ)) {
      throw new IOException(file + " can be read by every user; run: chmod -R o= " + path);
    }
    return Files.readString(file);
  }

  /**
   * TLS for calling nodes. Host names are not checked: the authority is this cluster's alone, and
   * only its nodes' certificates are valid for a server. A client that is given this also refuses
   * revoked nodes.
   */
  public Supplier<SslContext> clientTls() throws IOException {
    return new FolderTrust(this, new RenewingTls(this, ClientTls::context));
  }

  /**
   * Returns a context that trusts only the authorities, and is rebuilt when either file changes.
   */
  public Supplier<SslContext> tls(
      BiFunction<PrivateKey, X509Certificate, SslContextBuilder> builder) throws IOException {
    return new RenewingTls(
        this,
        (key, certificate, authorities) ->
            builder.apply(key, certificate).trustManager(authorities).build());
  }

  /** Whether one of the authorities signed a certificate. */
  public static boolean isSignedBy(List<X509Certificate> authorities, X509Certificate certificate) {
    return authorities.stream()
        .anyMatch(
            authority -> {
              try {
                certificate.verify(authority.getPublicKey());
                return true;
              } catch (GeneralSecurityException e) {
                return false;
              }
            });
  }

  List<FileTime> renewedAt() throws IOException {
    return Arrays.asList(
        Files.getLastModifiedTime(path.resolve(CERTIFICATE_FILE)),
        Files.getLastModifiedTime(path.resolve(AUTHORITY_FILE)));
  }

  /** Reads a PEM file that holds at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    // The parser reads one byte at a time, and a node reads its certificates every second.
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      List<X509Certificate> all = new ArrayList<>();
      CertificateFactory.getInstance("X.509")
          .generateCertificates(in)
          .forEach(each -> all.add((X509Certificate) each));
      if (all.isEmpty()) {
        throw new GeneralSecurityException("the file is empty");
      }
      return all;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " does not hold a certificate", e);
    }
  }
}
