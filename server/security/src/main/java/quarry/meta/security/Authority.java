package quarry.meta.security;

import static quarry.meta.client.CredentialFolder.AUTHORITY_FILE;
import static quarry.meta.client.CredentialFolder.CERTIFICATE_FILE;
import static quarry.meta.client.CredentialFolder.KEY_FILE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import quarry.meta.client.CredentialFolder;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.Presence;
import quarry.meta.protocol.Revocations;

/**
 * The operator's folder. {@code authority/} holds the signing key and a copy of each certificate
 * issued; beside it lies one folder for each credential, to be copied to whoever uses it.
 */
public final class Authority {
  /** Shell variables with a client's bearer token and S3 key pair. */
  public static final String KEYS_FILE = "keys.env";

  /** A host name that every node's certificate has. */
  public static final String ANY_NODE = Certificates.ANY_NODE;

  private static final String FOLDER = "authority";
  private static final String CLUSTER_FILE = "cluster-id";

  /**
   * The list as the cluster confirmed it when a node was last revoked. With one that it had not
   * confirmed, clients would refuse a node that may be the leader.
   */
  static final String CLIENTS_LIST_FILE = "clients-" + Revocations.FILE;

  /** In a voter's record, from before its revocation is signed until the cluster confirms it. */
  private static final String UNCONFIRMED_FILE = "revocation-unconfirmed";

  /** A credential, as the authority remembers it. */
  public record Issued(Holder holder, Instant expires, boolean revoked) {}

  private final Path root;
  private final CredentialFolder own;
  private final String clusterId;

  /** Makes a new authority in a folder that is missing or empty. */
  public static Authority create(Path root, String clusterId) throws IOException {
    PrivateFiles.createFolder(root);
    if (!DurableFiles.list(root).isEmpty()) {
      throw new IOException(root + " is not empty");
    }
    Path folder = root.resolve(FOLDER);
    PrivateFiles.createFolder(folder.resolve("issued"));
    KeyPair key = Certificates.newKey();
    PrivateFiles.write(folder, CLUSTER_FILE, clusterId + "\n");
    PrivateFiles.write(folder, KEY_FILE, Certificates.pem(key.getPrivate()));
    PrivateFiles.write(folder, AUTHORITY_FILE, Certificates.authority(clusterId, key));
    PrivateFiles.write(folder, AccessKeys.FILE, RootSecret.newHex(clusterId) + "\n");
    PrivateFiles.write(
        folder, Revocations.FILE, Revocations.sign(Set.of(), key.getPrivate()).text());
    // Copied over the folder of an earlier cluster's node, this replaces that cluster's keys.
    PrivateFiles.write(folder, AdoptedKeys.FILE, AdoptedKeys.none().text(clusterId));
    new LeakedSecrets(folder).inherit();
    return new Authority(root);
  }

  public Authority(Path root) throws IOException {
    this.root = root;
    this.own = new CredentialFolder(root.resolve(FOLDER));
    if (!Presence.isDirectory(own.path())) {
      throw new IOException(root + " was not made by 'quarry-meta init'");
    }

    this.clusterId = Files.readString(own.path().resolve(CLUSTER_FILE)).strip();
  }

  /** Refuses what a certificate cannot name as a host. */
  public static void checkHost(String host) {
    Certificates.hostName(host);
  }

  /** When the oldest authority that a credential trusts was made. Its cluster is no younger. */
  public static Instant madeAt(Path credentials) throws IOException {
    return new CredentialFolder(credentials)
        .authorities().stream()
            .map(each -> each.getNotBefore().toInstant().plus(Certificates.BACKDATE))
            .min(Instant::compareTo)
            .orElseThrow();
  }

  public String clusterId() {
    return clusterId;
  }

  /** Waits until no other command is changing the folder, and keeps them out until it is closed. */
  public Closeable lock() throws IOException {
    return new FolderLock(own.path());
  }

  /** Issues a credential for every bucket. */
  public Path add(String name, Role role, List<String> hosts, Duration lifetime)
      throws IOException {
    return add(name, role, hosts, List.of(), lifetime);
  }

  /**
   * Issues a credential, and returns its folder. A name can be used again once it is revoked.
   *
   * @param hosts for a node, the names and addresses under which HTTPS clients will call it
   * @param buckets as in {@link Grant}
   */
  public Path add(
      String name, Role role, List<String> hosts, List<String> buckets, Duration lifetime)
      throws IOException {
    Holder holder = new Holder(clusterId, name, role, Certificates.randomHex(8), buckets);
    if (name.equals(FOLDER) || !valid(name).isEmpty()) {
      throw new IllegalArgumentException("the name " + name + " is in use");
    }
    Signer.of(own).requirePermits(holder, hosts);
    clearFolder(holder);
    KeyPair key = Certificates.newKey();
    Path folder = certify(holder, key.getPublic(), hosts, lifetime);
    PrivateFiles.write(folder, KEY_FILE, Certificates.pem(key.getPrivate()));
    copy(AUTHORITY_FILE, folder);
    copyIfPresent(AuthorityChange.HTTPS_FILE, folder);
    if (role.isNode()) {
      copy(AccessKeys.FILE, folder);
      copyNodesList(folder);
      copyIfPresent(AdoptedKeys.FILE, folder);
    } else {
      writeKeys(holder);
      copyClientsList(folder);
    }
    return folder;
  }

  /**
   * A client's folder is handed over whole, so it must keep nothing of an earlier holder, such as a
   * node's root secret or an editor's copy of it. That holder's data may be there too, so it is
   * moved and not deleted.
   */
  private void clearFolder(Holder holder) throws IOException {
    Path folder = root.resolve(holder.name());
    new LeakedSecrets(own.path()).noteHeldIn(folder, clusterId);
    if (holder.role().isNode()) {
      Files.deleteIfExists(folder.resolve(KEYS_FILE));
    } else if (Presence.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
      Path replaced = own.path().resolve("replaced");
      PrivateFiles.createFolder(replaced);
      Files.move(folder, replaced.resolve(holder.name() + "." + Certificates.randomHex(4)));
    }
  }

  void writeKeys(Holder holder) throws IOException {
    AccessKeys.Key key = AccessKeys.read(own, clusterId).of(holder);
    PrivateFiles.write(
        root.resolve(holder.name()),
        KEYS_FILE,
        "QUARRY_META_TOKEN=%s\nAWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n"
            .formatted(key.token(), key.accessKey(), key.secret()));
  }

  /** Writes a new certificate for the same key, with any further hosts, and returns its file. */
  public Path renew(String name, List<String> moreHosts, Duration lifetime) throws IOException {
    X509Certificate old = record(requireValid(name).keyId()).certificate();
    Signer.of(own).requirePermits(Holder.of(old), moreHosts);
    List<String> hosts = new ArrayList<>(moreHosts);
    hosts.addAll(CertifiedHosts.of(old));
    return certify(Holder.of(old), old.getPublicKey(), hosts, lifetime).resolve(CERTIFICATE_FILE);
  }

  /** Returns the authority's end, if that cuts short a certificate that is issued now. */
  public Optional<Instant> limitOf(Duration lifetime) throws IOException {
    return Optional.of(Signer.of(own).end()).filter(Instant.now().plus(lifetime)::isAfter);
  }

  /** Refuses a renewal of these credentials if they all last as long as the authority already. */
  public void requireGain(List<String> names, Duration lifetime) throws IOException {
    Optional<Instant> limit = limitOf(lifetime);
    for (String name : names) {
      X509Certificate old = record(requireValid(name).keyId()).certificate();
      if (limit.isEmpty()
          || old.getNotAfter().toInstant().isBefore(limit.get())
          || !isInFolder(name, old)) {
        return;
      }
    }
    if (limit.isPresent()) {
      throw new IllegalArgumentException(
          "no certificate can outlast the authority, which ends at %s. Run 'credentials replace-authority'"
              .formatted(limit.get()));
    }
  }

  /** A renewal that was cut short has recorded a certificate that it never handed out. */
  private boolean isInFolder(String name, X509Certificate recorded) {
    try {
      return new CredentialFolder(root.resolve(name)).certificate().equals(recorded);
    } catch (IOException missingOrDamaged) {
      return false;
    }
  }

  /** The host names of the newest credential that has had a name, revoked or not. */
  public List<String> hostsOf(String name) throws IOException {
    Optional<Issued> newest =
        issued().stream()
            .filter(credential -> credential.holder().name().equals(name))
            .max(Comparator.comparing((Issued c) -> !c.revoked()).thenComparing(Issued::expires));
    return newest.isEmpty()
        ? List.of()
        : CertifiedHosts.of(record(newest.get().holder().keyId()).certificate());
  }

  /** Every credential that has had a name. */
  public List<Issued> named(String name) throws IOException {
    List<Issued> named = issued().stream().filter(c -> c.holder().name().equals(name)).toList();
    if (named.isEmpty()) {
      throw new IllegalArgumentException("there is no credential named " + name);
    }
    return named;
  }

  /** Returns the new list, which the nodes still have to be sent. Safe to repeat. */
  public Revocations revoke(String name) throws IOException {
    for (Issued each : named(name)) {
      if (!each.revoked() && each.holder().role() == Role.VOTER) {
        PrivateFiles.write(record(each.holder().keyId()).path(), UNCONFIRMED_FILE, "");
      }
    }
    return revokeIds(named(name).stream().map(credential -> credential.holder().keyId()).toList());
  }

  Revocations revokeIds(List<String> more) throws IOException {
    Set<String> keyIds = new HashSet<>(revocations().keyIds());
    keyIds.addAll(more);
    keyIds.add(Revocations.idOfCluster(clusterId));
    unmarkedSecret().map(Revocations::idOfSecret).ifPresent(keyIds::add);
    Revocations list = Revocations.sign(keyIds, Signer.of(own).key());
    PrivateFiles.write(own.path(), Revocations.FILE, list.text());
    return list;
  }

  /** The fingerprint of this folder's root secret, if that does not name its cluster itself. */
  private Optional<String> unmarkedSecret() {
    try {
      return Optional.of(AccessKeys.read(own, clusterId))
          .filter(keys -> !keys.namesItsCluster())
          .map(AccessKeys::newestFingerprint);
    } catch (IOException | IllegalArgumentException unusable) {
      // It must not hold up a revocation, so requireUsableSecret reports it afterwards.
      return Optional.empty();
    }
  }

  /** Fails if a revocation could not sign for the root secret, which nodes then may not take. */
  public void requireUsableSecret() throws IOException {
    try {
      AccessKeys.read(own, clusterId);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(
          ("the root secret in %s cannot be used (%s). If you replaced it by hand, the old secret's"
                  + " tokens and S3 keys may still work. Correct the file, and run this again")
              .formatted(own.path(), e.getMessage()),
          e);
    }
  }

  /** Puts a list that the cluster has confirmed in each node's folder, where it takes effect. */
  public void tellNodes(Revocations confirmed) throws IOException {
    for (Path folder : DurableFiles.list(root)) {
      if (Presence.exists(folder.resolve(Revocations.FILE))
          && Files.notExists(folder.resolve(KEYS_FILE))
          && !folder.equals(own.path())) {
        PrivateFiles.write(folder, Revocations.FILE, confirmed.text());
      }
    }
    for (Issued voter : unconfirmedVoters()) {
      if (confirmed.keyIds().contains(voter.holder().keyId())) {
        Files.delete(unconfirmedMark(voter));
      }
    }
  }

  /** The revoked voters that the cluster may still count on. */
  List<Issued> unconfirmedVoters() throws IOException {
    List<Issued> voters = new ArrayList<>();
    for (Issued each : issued()) {
      if (each.revoked() && Presence.exists(unconfirmedMark(each))) {
        voters.add(each);
      }
    }
    return voters;
  }

  private Path unconfirmedMark(Issued voter) {
    return record(voter.holder().keyId()).path().resolve(UNCONFIRMED_FILE);
  }

  /** Nodes spread their lists with no check for a majority, so they get no unconfirmed voter. */
  void copyNodesList(Path folder) throws IOException {
    Set<String> keyIds = new HashSet<>(revocations().keyIds());
    if (keyIds.removeAll(unconfirmedVoters().stream().map(v -> v.holder().keyId()).toList())) {
      PrivateFiles.write(
          folder, Revocations.FILE, Revocations.sign(keyIds, Signer.of(own).key()).text());
    } else {
      copy(Revocations.FILE, folder);
    }
  }

  /** Puts a list that the cluster has confirmed in each client's folder, now and in future. */
  public void tellClients(Revocations confirmed) throws IOException {
    PrivateFiles.write(own.path(), CLIENTS_LIST_FILE, confirmed.text());
    for (Path folder : DurableFiles.list(root)) {
      if (Presence.exists(folder.resolve(KEYS_FILE))) {
        copyClientsList(folder);
      }
    }
  }

  private void copyClientsList(Path folder) throws IOException {
    Path list = own.path().resolve(CLIENTS_LIST_FILE);
    if (Presence.exists(list)) {
      PrivateFiles.write(folder, Revocations.FILE, Files.readString(list));
    }
  }

  /** Every credential ever issued, by name. */
  public List<Issued> issued() throws IOException {
    Set<String> revoked = revocations().keyIds();
    List<Issued> issued = new ArrayList<>();
    for (Path folder : DurableFiles.list(own.path().resolve("issued"))) {
      if (!Presence.exists(folder.resolve(CERTIFICATE_FILE))) {
        continue; // An add failed here, before it handed anything out.
      }
      X509Certificate copy = new CredentialFolder(folder).certificate();
      Holder holder = Holder.of(copy);
      issued.add(
          new Issued(holder, copy.getNotAfter().toInstant(), revoked.contains(holder.keyId())));
    }
    issued.sort(Comparator.comparing(credential -> credential.holder().name()));
    return issued;
  }

  Revocations revocations() throws IOException {
    return Revocations.read(own.path(), own.authorities(), clusterId);
  }

  private List<Holder> valid(String name) throws IOException {
    return issued().stream()
        .filter(credential -> !credential.revoked() && credential.holder().name().equals(name))
        .map(Issued::holder)
        .toList();
  }

  private Holder requireValid(String name) throws IOException {
    return valid(name).stream()
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no valid credential is named " + name));
  }

  /** The authority's copy comes first, so that whatever is handed out can be revoked. */
  private Path certify(Holder holder, PublicKey key, List<String> hosts, Duration lifetime)
      throws IOException {
    String pem = Signer.of(own).issue(holder, key, hosts, lifetime);
    Path folder = root.resolve(holder.name());
    for (Path target : List.of(record(holder.keyId()).path(), folder)) {
      PrivateFiles.createFolder(target);
      PrivateFiles.write(target, CERTIFICATE_FILE, pem);
    }
    return folder;
  }

  CredentialFolder own() {
    return own;
  }

  Path folderOf(Holder holder) {
    return root.resolve(holder.name());
  }

  CredentialFolder record(String keyId) {
    return new CredentialFolder(own.path().resolve("issued").resolve(keyId));
  }

  void copy(String name, Path folder) throws IOException {
    PrivateFiles.write(folder, name, Files.readString(own.path().resolve(name)));
  }

  private void copyIfPresent(String name, Path folder) throws IOException {
    if (Presence.exists(own.path().resolve(name))) {
      copy(name, folder);
    }
  }
}
