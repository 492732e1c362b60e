package quarry.meta.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.CredentialFolder;

/** A running node's credentials: its TLS contexts, and what it knows of others'. Thread-safe. */
public final class NodeSecurity {
  private final CredentialFolder folder;
  private final Holder self;
  private final PublicKey authority;
  private final AccessKeys accessKeys;
  private final Supplier<SslContext> outgoingTls;
  private final Supplier<SslContext> nativeTls;
  private final Supplier<SslContext> httpTls;
  private volatile Revocations revocations;
  private volatile List<String> hosts = List.of();

  public NodeSecurity(Path path) throws IOException {
    this.folder = new CredentialFolder(path);
    this.self = Holder.of(folder.certificate());
    if (!self.role().isNode()) {
      throw new IOException(path + " holds a client's credentials, not a node's");
    }
    this.authority = folder.authority().getPublicKey();
    this.accessKeys = new AccessKeys(folder.readSecret(AccessKeys.FILE));
    this.revocations = Revocations.read(path, authority);
    this.outgoingTls = folder.clientTls();
    this.nativeTls = serverTls(ClientAuth.REQUIRE, "TLSv1.3");
    this.httpTls = serverTls(ClientAuth.NONE, "TLSv1.3", "TLSv1.2");
  }

  private Supplier<SslContext> serverTls(ClientAuth clientAuth, String... protocols)
      throws IOException {
    return folder.tls(
        (key, certificate) -> {
          hosts = Certificates.hosts(certificate);
          return SslContextBuilder.forServer(key, certificate)
              .sslProvider(SslProvider.OPENSSL)
              .protocols(protocols)
              .clientAuth(clientAuth);
        });
  }

  /** The names and addresses in the certificate that callers were last shown. */
  public List<String> hosts() {
    return hosts;
  }

  public Holder self() {
    return self;
  }

  /** When the certificate now on disk expires. */
  public Instant expires() throws IOException {
    return folder.certificate().getNotAfter().toInstant();
  }

  /** For calling other nodes. Ask for each connection, so that a renewal takes effect. */
  public SslContext outgoingTls() {
    return outgoingTls.get();
  }

  /** For the native port, where every caller shows a certificate. */
  public SslContext nativeTls() {
    return nativeTls.get();
  }

  /** For the HTTP and S3 ports, where callers show access keys instead. */
  public SslContext httpTls() {
    return httpTls.get();
  }

  public boolean isRevoked(String keyId) {
    return revocations.keyIds().contains(keyId);
  }

  /** Returns the key pair that an S3 request must have been signed with, if it is valid. */
  public AccessKeys.@Nullable Key findKey(String accessKey) {
    return unlessRevoked(accessKeys.find(accessKey));
  }

  /** Returns a bearer token's key, if the token is right and valid. */
  public AccessKeys.@Nullable Key checkToken(String token) {
    return unlessRevoked(accessKeys.checkToken(token));
  }

  public Revocations revocations() {
    return revocations;
  }

  /** Takes a list from anyone, if the authority signed it. Returns whether it was news. */
  public boolean adopt(String signedList) throws GeneralSecurityException {
    if (signedList.equals(revocations.text())) {
      return false;
    }
    Revocations offered = Revocations.parse(signedList, authority);
    synchronized (this) {
      if (revocations.keyIds().containsAll(offered.keyIds())) {
        return false;
      }
      if (!offered.keyIds().containsAll(revocations.keyIds())) {
        throw new GeneralSecurityException(
            "the list lacks earlier revocations. If the authority's folder is an old copy, put a"
                + " node's "
                + Revocations.FILE
                + " in it, and revoke again");
      }
      revocations = offered;
      return true;
    }
  }

  /** Stores the list for the next start. Blocks; call it from one thread at a time. */
  public void saveRevocations() throws IOException {
    PrivateFiles.write(folder.path(), Revocations.FILE, revocations.text());
  }

  private AccessKeys.@Nullable Key unlessRevoked(AccessKeys.@Nullable Key key) {
    return key == null || isRevoked(key.keyId()) ? null : key;
  }
}
