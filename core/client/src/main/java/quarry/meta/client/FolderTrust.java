package quarry.meta.client;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.NoSuchFileException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import quarry.meta.client.transport.NodeTrust;
import quarry.meta.protocol.Revocations;

/**
 * A client's revocations: the union of every list of its cluster that its folder has held or a node
 * has told it, whichever came first, the list or the authority that signed it.
 */
final class FolderTrust implements NodeTrust {
  private static final System.Logger LOG = System.getLogger(FolderTrust.class.getName());

  /** Each node tells the same list, so a few places are enough. */
  private static final int MAX_UNVERIFIED = 4;

  private final CredentialFolder folder;
  private final Supplier<SslContext> tls;
  private final String clusterId;

  /** A node tells its list once, perhaps before {@code ca.pem} has been read with its signer. */
  private final Deque<String> unverified = new ArrayDeque<>();

  private List<X509Certificate> authorities;
  private String listInFolder = "";
  private String lastProblem = "";
  private volatile Set<String> revoked = Set.of();

  FolderTrust(CredentialFolder folder, Supplier<SslContext> tls) throws IOException {
    this.folder = folder;
    this.tls = tls;
    this.clusterId = folder.clusterId();
    this.authorities = folder.authorities();
    reread();
  }

  @Override
  public SslContext get() {
    reread();
    return tls.get();
  }

  @Override
  public void reread() {
    try {
      onAuthorities(folder.authorities());
    } catch (IOException beingReplaced) {
      LOG.log(Level.DEBUG, "Keeping the old authorities: " + beingReplaced.getMessage());
    }
    try {
      onListInFolder(Revocations.textIn(folder.path()));
    } catch (NoSuchFileException none) {
      // No node had been revoked when this folder was copied.
    } catch (IOException e) {
      onUnreadable(e.toString());
    }
  }

  private synchronized void onAuthorities(List<X509Certificate> found) {
    if (!found.equals(authorities)) {
      authorities = found;
      listInFolder = "";
      List<String> waiting = List.copyOf(unverified);
      unverified.clear();
      waiting.forEach(this::offer);
    }
  }

  private synchronized void onListInFolder(String text) {
    if (!text.equals(listInFolder)) {
      listInFolder = text;
      take(text, folder.path().resolve(Revocations.FILE).toString());
    }
  }

  private synchronized void onUnreadable(String problem) {
    if (!problem.equals(lastProblem)) {
      lastProblem = problem;
      LOG.log(Level.WARNING, "Cannot read " + Revocations.FILE + ": " + problem);
    }
  }

  @Override
  public String clusterId() {
    return clusterId;
  }

  @Override
  public Set<String> revoked() {
    return revoked;
  }

  @Override
  public synchronized void offer(String signedList) {
    if (!unverified.contains(signedList) && !take(signedList, "a node's list of revocations")) {
      unverified.addFirst(signedList);
      if (unverified.size() > MAX_UNVERIFIED) {
        unverified.removeLast();
      }
    }
  }

  /** Lists are compared by length, so another cluster's ids would hide this one's next list. */
  private boolean take(String signedList, String source) {
    try {
      Set<String> all = new HashSet<>(revoked);
      if (all.addAll(Revocations.parse(signedList, authorities).requireOf(clusterId).keyIds())) {
        revoked = Set.copyOf(all);
      }
      return true;
    } catch (GeneralSecurityException e) {
      LOG.log(Level.WARNING, "Cannot use " + source + ": " + e.getMessage());
      return false;
    }
  }
}
