package quarry.meta.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Looks at the certificate's file for each new connection. A replacement that is half copied,
 * expired or someone else's is ignored, and the old one stays in use. Thread-safe.
 */
final class RenewingTls implements Supplier<SslContext> {
  private final CredentialFolder folder;
  private final BiFunction<PrivateKey, X509Certificate, SslContextBuilder> builder;
  private final PrivateKey key;
  private final X509Certificate authority;
  private final X509Certificate first;
  private FileTime seen;
  private SslContext context;

  RenewingTls(
      CredentialFolder folder, BiFunction<PrivateKey, X509Certificate, SslContextBuilder> builder)
      throws IOException {
    this.folder = folder;
    this.builder = builder;
    this.seen = folder.renewedAt();
    this.key = folder.key();
    this.authority = folder.authority();
    this.first = folder.certificate();
    this.context = build(first);
  }

  @Override
  public synchronized SslContext get() {
    try {
      FileTime renewedAt = folder.renewedAt();
      if (!renewedAt.equals(seen)) {
        // A copy in progress may finish within one tick of the file's clock, so only a whole
        // certificate counts as seen.
        X509Certificate renewed = folder.certificate();
        seen = renewedAt;
        context = build(renewed);
      }
    } catch (IOException e) {
      System.getLogger(RenewingTls.class.getName())
          .log(Level.WARNING, "Keeping the old certificate: " + e.getMessage());
    }
    return context;
  }

  private SslContext build(X509Certificate certificate) throws IOException {
    String name = "the certificate in " + folder.path();
    if (!certificate.getPublicKey().equals(first.getPublicKey())) {
      throw new IOException(name + " is for another key, which needs a restart");
    }
    try {
      certificate.verify(authority.getPublicKey());
      certificate.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new IOException(name + " is expired, or not from its authority: " + e.getMessage(), e);
    }
    return builder.apply(key, certificate).trustManager(authority).build();
  }
}
