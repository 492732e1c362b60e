package quarry.meta.security;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import quarry.meta.client.CredentialFolder;
import quarry.meta.protocol.ClusterIds;
import quarry.meta.protocol.Revocations;

/** A running node's credentials: its TLS contexts, and what it knows of others'. Thread-safe. */
public final class NodeSecurity {
  /**
   * A caller that offers both gets HTTP/1.1. Some clients, such as the JDK's, keep to one HTTP/2
   * connection, and fail the requests that exceed its streams.
   */
  private static final ApplicationProtocolConfig HTTP_VERSIONS =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_1_1,
          ApplicationProtocolNames.HTTP_2);

  private final CredentialFolder folder;
  private final Holder self;

  private final Supplier<SslContext> outgoingTls;
  private final Supplier<SslContext> nativeTls;
  private final Supplier<SslContext> httpTls;
  private volatile List<X509Certificate> authorities;
  private volatile Instant begins = Instant.EPOCH;
  private volatile Instant expires = Instant.EPOCH;
  private volatile AccessKeys accessKeys;
  private volatile AdoptedKeys adoptedKeys;
  private volatile Revocations revocations;
  private volatile List<String> hosts = List.of();

  public NodeSecurity(Path path) throws IOException {
    this.folder = new CredentialFolder(path);
    this.self = Holder.of(folder.certificate());
    if (!self.role().isNode()) {
      throw new IOException(path + " holds a client's credentials, not a node's");
    }
    this.authorities = folder.authorities();
    this.accessKeys = AccessKeys.read(folder, self.clusterId());
    this.adoptedKeys = AdoptedKeys.read(folder, self.clusterId());
    this.revocations = Revocations.read(path, authorities, self.clusterId());
    if (ClusterIds.namesItsFiles(self.clusterId()) && !isOwn(accessKeys)) {
      throw new IOException(
          "%s may be another cluster's. Copy it and %s again from the authority's folder"
              .formatted(path.resolve(AccessKeys.FILE), Revocations.FILE));
    }
    this.outgoingTls = folder.clientTls();
    this.nativeTls = serverTls(ClientAuth.REQUIRE, ApplicationProtocolConfig.DISABLED, "TLSv1.3");
    this.httpTls = serverTls(ClientAuth.NONE, HTTP_VERSIONS, "TLSv1.3", "TLSv1.2");
  }

  private Supplier<SslContext> serverTls(
      ClientAuth clientAuth, ApplicationProtocolConfig offered, String... protocols)
      throws IOException {
    return folder.tls(
        (key, certificate) -> {
          hosts = CertifiedHosts.of(certificate);
          begins = certificate.getNotBefore().toInstant();
          expires = certificate.getNotAfter().toInstant();
          return SslContextBuilder.forServer(key, chainOf(certificate))
              .sslProvider(SslProvider.OPENSSL)
              .protocols(protocols)
              .applicationProtocolConfig(offered)
              .clientAuth(clientAuth);
        });
  }

  /** With the rest of its file, an HTTPS client that trusts a company's root needs no ca.pem. */
  private List<X509Certificate> chainOf(X509Certificate certificate) {
    try {
      List<X509Certificate> chain = folder.chain();
      return chain.getFirst().equals(certificate) ? chain : List.of(certificate);
    } catch (IOException e) {
      // The file is being replaced again, and will be read once it is whole.
      return List.of(certificate);
    }
  }

  /**
   * Takes up a new certificate or new authorities, and returns whether those trusted have changed.
   * Files that would shut this node itself out are not taken up.
   */
  public synchronized boolean reloadAuthorities() throws IOException {
    List<X509Certificate> found = folder.authorities();
    X509Certificate certificate = folder.certificate();
    // Otherwise a renewal would wait for the next caller, and so would its date in the status.
    var _ = nativeTls.get();
    boolean changed = !found.equals(authorities) && CredentialFolder.isSignedBy(found, certificate);
    if (changed) {
      // Peers would refuse the list under a retired authority's signature, and so would a restart.
      Revocations stored = Revocations.read(folder.path(), found, self.clusterId());
      authorities = found;
      revocations = stored.includes(revocations) ? stored : revocations;
    }
    return changed;
  }

  /** Whether a certificate is from an authority that is trusted now. */
  public boolean trusts(X509Certificate certificate) {
    return CredentialFolder.isSignedBy(authorities, certificate);
  }

  /** The names and addresses in the certificate that callers were last shown. */
  public List<String> hosts() {
    return hosts;
  }

  public Holder self() {
    return self;
  }

  /** When the certificate in use expires. */
  public Instant expires() {
    return expires;
  }

  public boolean isCertifiedAt(Instant time) {
    return !time.isBefore(begins) && !time.isAfter(expires);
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

  public boolean isSelfRevoked() {
    return isRevoked(self.keyId());
  }

  public AccessKeys accessKeys() {
    return accessKeys;
  }

  /** Whether the newest secret names this cluster, or the authority has signed for it. */
  public boolean isOwn(AccessKeys keys) {
    return keys.namesItsCluster()
        || revocations.keyIds().contains(Revocations.idOfSecret(keys.newestFingerprint()));
  }

  /**
   * Takes up a root secret that has been replaced on disk, and returns whether there was one.
   *
   * @param isLogged whether the cluster's log names a fingerprint
   */
  public boolean reloadAccessKeys(Predicate<String> isLogged) throws IOException {
    AccessKeys found = AccessKeys.read(folder, self.clusterId());
    boolean changed = !found.fingerprints().equals(accessKeys.fingerprints());
    if (changed) {
      if (!isOwn(found) && !isLogged.test(found.newestFingerprint())) {
        throw new IOException(
            folder.path().resolve(AccessKeys.FILE)
                + " may be another cluster's. If you made it by hand, write it into the authority's"
                + " folder too, and then revoke the clients");
      }
      accessKeys = found;
    }
    return changed;
  }

  public AdoptedKeys adoptedKeys() {
    return adoptedKeys;
  }

  /** Takes up adopted keys that have been replaced on disk, and returns whether they were. */
  public boolean reloadAdoptedKeys() throws IOException {
    boolean changed = adoptedKeys.isReplacedIn(folder);
    if (changed) {
      adoptedKeys = AdoptedKeys.read(folder, self.clusterId());
    }
    return changed;
  }

  public Revocations revocations() {
    return revocations;
  }

  /** The folder's list, unless the folder has been issued again, and so awaits another process. */
  public Optional<String> listInFolder() throws IOException {
    return Holder.of(folder.certificate()).keyId().equals(self.keyId())
        ? Optional.of(Revocations.textIn(folder.path()))
        : Optional.empty();
  }

  /** Reads a list from anyone, if the authority signed it and it undoes no revocation. */
  public Revocations verify(String signedList) throws GeneralSecurityException {
    Revocations held = revocations;
    if (signedList.equals(held.text())) {
      return held;
    }
    Revocations offered = Revocations.parse(signedList, authorities).requireOf(self.clusterId());
    if (!held.includes(offered) && !offered.includes(held)) {
      throw new GeneralSecurityException(
          "the list lacks earlier revocations. If the authority's folder is an old copy, put a"
              + " node's "
              + Revocations.FILE
              + " in it, and revoke again");
    }
    return offered;
  }

  /** Takes a list that {@link #verify} accepts, and returns whether it was news. */
  public synchronized boolean adopt(String signedList) throws GeneralSecurityException {
    Revocations offered = verify(signedList);
    boolean news = !revocations.includes(offered);
    if (news) {
      revocations = offered;
    }
    return news;
  }

  /** Whether this is the folder to which {@link #saveRevocations} writes. */
  public boolean isIn(Path path) {
    return path.toAbsolutePath().normalize().equals(folder.path().toAbsolutePath().normalize());
  }

  /** Stores the list for the next start. Blocks; call it from one thread at a time. */
  public void saveRevocations() throws IOException {
    Revocations held = revocations;
    if (!isStored(held)) {
      PrivateFiles.write(folder.path(), Revocations.FILE, held.text());
    }
  }

  /** The stored list may be the next authority's, and a peer's that of one soon to be retired. */
  private boolean isStored(Revocations list) {
    try {
      return Revocations.read(folder.path(), folder.authorities()).includes(list);
    } catch (IOException unusable) {
      return false;
    }
  }
}
