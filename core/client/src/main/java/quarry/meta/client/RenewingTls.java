package quarry.meta.client;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;

/**
 * Looks at the certificate's and the authorities' files for each new connection. A replacement that
 * is half copied, not valid now or someone else's is tried again, and the old one stays in use
 * meanwhile. Thread-safe.
 */
final class RenewingTls implements Supplier<SslContext> {
  interface Factory {
    SslContext create(
        PrivateKey key, X509Certificate certificate, List<X509Certificate> authorities)
        throws IOException;
  }

  private final CredentialFolder folder;
  private final Factory factory;
  private final PrivateKey key;

  private final X509Certificate first;
  private List<FileTime> seen;
  private SslContext context;
  private String lastProblem = "";

  RenewingTls(CredentialFolder folder, Factory factory) throws IOException {
    this.folder = folder;
    this.factory = factory;
    this.seen = folder.renewedAt();
    this.key = folder.key();

    this.first = folder.certificate();
    this.context = build(first, folder.authorities());
  }

  @Override
  public synchronized SslContext get() {
    try {
      List<FileTime> renewedAt = folder.renewedAt();
      if (!renewedAt.equals(seen)) {
        // Only files in use count as seen. A copy in progress may finish within one tick of the
        // file's clock, and a certificate that is not yet valid becomes so with no change.
        context = build(folder.certificate(), folder.authorities());
        seen = renewedAt;
        lastProblem = "";
      }
    } catch (IOException e) {
      String problem = "Keeping the old certificate: " + e.getMessage();
      if (!problem.equals(lastProblem)) {
        lastProblem = problem;
        System.getLogger(RenewingTls.class.getName()).log(Level.WARNING, problem);
      }
    }
    return context;
  }

  private SslContext build(X509Certificate certificate, List<X509Certificate> authorities)
      throws IOException {
    String name = "the certificate in " + folder.path();
    if (!certificate.getPublicKey().equals(first.getPublicKey())) {
      throw new IOException(name + " is for another key, which needs a restart");
    }
    try {
      if (!CredentialFolder.isSignedBy(authorities, certificate)) {
        throw new GeneralSecurityException("none in ca.pem signed it");
      }
      certificate.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new IOException(name + " is expired, or not from its authority: " + e.getMessage(), e);
    }
    return factory.create(key, certificate, authorities);
  }
}
