package quarry.meta.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import quarry.meta.client.CredentialFolder;

/** Replaces the root secret, from which tokens and S3 keys are derived. */
public final class SecretRotation {
  /** The secret of a rotation that the cluster has not confirmed. */
  private static final String NEXT_SECRET_FILE = "next-" + AccessKeys.FILE;

  private final Authority authority;
  private final CredentialFolder own;

  public SecretRotation(Authority authority) {
    this.authority = authority;
    this.own = authority.own();
  }

  /**
   * Replaces the root secret, and writes each valid credential's folder anew: a node's secret, and
   * a client's keys. The secret is new, since any that a failed try left may have leaked since. The
   * exception is one that the cluster has logged, while the present one is to overlap it: a further
   * secret would end that overlap.
   *
   * @param overlap whether nodes keep the present secret beside the new one
   * @param isLogged whether the cluster's current secret may have this fingerprint
   * @param announce tells the cluster the new fingerprint; nothing is handed out if it throws
   * @return false if it finished an earlier rotation, with that one's secret
   */
  public boolean rotate(boolean overlap, Predicate<String> isLogged, Consumer<String> announce)
      throws IOException {
    Path nextFile = own.path().resolve(NEXT_SECRET_FILE);
    boolean isNew =
        !overlap
            || Files.notExists(nextFile)
            || !isLogged.test(
                new RootSecret(own.readSecret(NEXT_SECRET_FILE).strip()).fingerprint());
    if (isNew) {
      PrivateFiles.write(
          own.path(), NEXT_SECRET_FILE, RootSecret.newHex(authority.clusterId()) + "\n");
    }
    String next = own.readSecret(NEXT_SECRET_FILE).strip();
    announce.accept(new RootSecret(next).fingerprint());

    String present = own.readSecret(AccessKeys.FILE).strip().lines().findFirst().orElse("");
    if (!present.equals(next)) {
      PrivateFiles.write(
          own.path(), AccessKeys.FILE, next + "\n" + (overlap ? present + "\n" : ""));
    }
    for (Authority.Issued credential : authority.issued()) {
      Holder holder = credential.holder();
      if (!credential.revoked()) {
        PrivateFiles.createFolder(authority.folderOf(holder));
        if (holder.role().isNode()) {
          authority.copy(AccessKeys.FILE, authority.folderOf(holder));
        } else {
          authority.writeKeys(holder);
        }
      }
    }
    Files.delete(nextFile);
    return isNew;
  }
}
