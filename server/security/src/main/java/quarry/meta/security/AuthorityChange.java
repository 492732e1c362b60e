package quarry.meta.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import quarry.meta.client.CredentialFolder;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.Presence;
import quarry.meta.protocol.Revocations;

/**
 * Replaces the certificate authority in three steps. After each, the operator hands out the
 * credentials' folders. Whoever has one step's files accepts whoever has the next or the last's.
 * Keys, tokens and revocations stay as they are. A step that was cut short can be run again.
 */
public final class AuthorityChange {
  /**
   * What HTTPS clients trust: the authorities with their chains. OpenSSL accepts only a path that
   * ends in a root, and {@code ca.pem} must not hold a company's, which signs for others too.
   */
  static final String HTTPS_FILE = "https-ca.pem";

  private static final String NEXT_FILE = "next-" + Signer.FILE;

  private final Authority authority;
  private final CredentialFolder own;
  private final Path next;

  public AuthorityChange(Authority authority) {
    this.authority = authority;
    this.own = authority.own();
    this.next = own.path().resolve(NEXT_FILE);
  }

  /** The first step: everyone is to trust a newly made authority as well. */
  public void trustNew() throws IOException {
    trust(Presence.exists(next) ? Signer.read(next) : Signer.generate(authority.clusterId()));
  }

  /** The first step, with a company's own authority. */
  public void trust(Path certificate, Path key) throws IOException {
    Signer coming = Signer.adopt(certificate, key);
    for (Holder holder : valid()) {
      if (holder.role().isNode()) {
        coming.requireUsableFor(holder, authority.hostsOf(holder.name()));
      }
    }
    trust(coming);
  }

  private void trust(Signer coming) throws IOException {
    requireConfirmedVoters();
    Signer present = Signer.of(own);
    if (!own.authority().equals(present.certificate())) {
      throw new IllegalArgumentException(
          "the last replacement is unfinished; run its 'retire' step");
    }
    PrivateFiles.write(own.path(), NEXT_FILE, coming.text());
    PrivateFiles.write(
        own.path(),
        HTTPS_FILE,
        Certificates.pem(present.chain()) + Certificates.pem(coming.chain()));
    publish(List.of(present.certificate(), coming.certificate()));
  }

  /** The second step: the new authority signs every valid credential, and the revocations. */
  public void issue(Duration lifetime) throws IOException {
    if (own.authorities().size() < 2
        || (Presence.exists(next)
            && !own.authorities().contains(Signer.read(next).certificate()))) {
      throw new IllegalArgumentException("no new authority is trusted yet; run the 'trust' step");
    }
    requireConfirmedVoters();
    if (Presence.exists(next)) {
      new DurableFiles().rename(next, own.path().resolve(Signer.FILE));
    }
    Revocations list = Revocations.sign(authority.revocations().keyIds(), Signer.of(own).key());
    PrivateFiles.write(own.path(), Revocations.FILE, list.text());
    Path forClients = own.path().resolve(Authority.CLIENTS_LIST_FILE);
    if (Presence.exists(forClients)) {
      Set<String> confirmed = idsIn(forClients);
      authority.tellClients(Revocations.sign(confirmed, Signer.of(own).key()));
    }
    for (Holder holder : valid()) {
      authority.renew(holder.name(), List.of(), lifetime);
    }
    publish(own.authorities());
  }

  private Set<String> idsIn(Path list) throws IOException {
    try {
      return Revocations.parse(Files.readString(list), own.authorities()).keyIds();
    } catch (GeneralSecurityException e) {
      throw new IOException(list + ": " + e.getMessage() + "; delete it", e);
    }
  }

  /** The last step: the old authority is no longer trusted, and its key is deleted. */
  public void retire() throws IOException {
    requireConfirmedVoters();
    List<X509Certificate> only = List.of(Signer.of(own).certificate());
    boolean isIssued = Presence.exists(own.path().resolve(Signer.FILE)) && Files.notExists(next);
    for (Holder holder : valid()) {
      isIssued &= CredentialFolder.isSignedBy(only, authority.record(holder.keyId()).certificate());
    }
    if (!isIssued) {
      throw new IllegalArgumentException("the old authority is still in use; run the 'issue' step");
    }
    PrivateFiles.write(own.path(), HTTPS_FILE, Certificates.pem(Signer.of(own).chain()));
    publish(only);
    Files.deleteIfExists(own.path().resolve(CredentialFolder.KEY_FILE));
  }

  /** A revoked voter gets no new certificate, so a replacement shuts it out if it still runs. */
  private void requireConfirmedVoters() throws IOException {
    for (Authority.Issued voter : authority.unconfirmedVoters()) {
      if (voter.expires().isAfter(Instant.now())) {
        throw new IllegalArgumentException(
            ("the cluster never confirmed the revocation of %s, and may need that voter for a"
                    + " majority. Nothing was changed. First repeat its 'credentials revoke' or, if"
                    + " you have added that name again, revoke a spare credential")
                .formatted(voter.holder().name()));
      }
    }
  }

  private void publish(List<X509Certificate> trusted) throws IOException {
    PrivateFiles.write(own.path(), CredentialFolder.AUTHORITY_FILE, Certificates.pem(trusted));
    for (Holder holder : valid()) {
      Path folder = authority.folderOf(holder);
      PrivateFiles.createFolder(folder);
      authority.copy(CredentialFolder.AUTHORITY_FILE, folder);
      authority.copy(HTTPS_FILE, folder);
      if (holder.role().isNode()) {
        authority.copyNodesList(folder);
      }
    }
  }

  private List<Holder> valid() throws IOException {
    return authority.issued().stream()
        .filter(each -> !each.revoked())
        .map(Authority.Issued::holder)
        .toList();
  }
}
