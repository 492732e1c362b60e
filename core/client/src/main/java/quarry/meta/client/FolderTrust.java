package quarry.meta.client;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.NoSuchFileException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import quarry.meta.client.transport.NodeTrust;
import quarry.meta.protocol.Revocations;

/** A client's revocations: those in its folder when it starts, and those that nodes tell it. */
final class FolderTrust implements NodeTrust {
  private static final System.Logger LOG = System.getLogger(FolderTrust.class.getName());

  private final CredentialFolder folder;
  private final Supplier<SslContext> tls;
  private volatile List<X509Certificate> authorities;
  private volatile Set<String> revoked = Set.of();

  FolderTrust(CredentialFolder folder, Supplier<SslContext> tls) throws IOException {
    this.folder = folder;
    this.tls = tls;
    this.authorities = folder.authorities();
    try {
      revoked = Revocations.read(folder.path(), authorities).keyIds();
    } catch (NoSuchFileException none) {
      LOG.log(Level.DEBUG, "No node had been revoked when this folder was copied");
    } catch (IOException e) {
      // Such as a list of an authority that has been replaced. Nodes tell the present one.
      LOG.log(Level.WARNING, "Ignoring " + e.getMessage());
    }
  }

  @Override
  public SslContext get() {
    try {
      authorities = folder.authorities();
    } catch (IOException beingReplaced) {
      LOG.log(Level.DEBUG, "Keeping the old authorities: " + beingReplaced.getMessage());
    }
    return tls.get();
  }

  @Override
  public Set<String> revoked() {
    return revoked;
  }

  @Override
  public synchronized void offer(String signedList) {
    try {
      Set<String> all = new HashSet<>(revoked);
      if (all.addAll(Revocations.parse(signedList, authorities).keyIds())) {
        revoked = Set.copyOf(all);
      }
    } catch (GeneralSecurityException e) {
      LOG.log(Level.WARNING, "Ignoring a node's list of revocations: " + e.getMessage());
    }
  }
}
