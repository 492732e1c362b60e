package quarry.meta.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import quarry.meta.client.CredentialFolder;
import quarry.meta.files.DurableFiles;
import quarry.meta.files.Presence;

/**
 * The hashes of adopted secrets that nodes have had, in the authority's own folder. A node's folder
 * may have leaked at any time before its revocation, so the secrets that were dropped since count.
 * A secret is Quarry's and not one cluster's, so one that leaked anywhere has leaked here too.
 */
record LeakedSecrets(Path folder) {
  private static final System.Logger LOG = System.getLogger(LeakedSecrets.class.getName());
  private static final Predicate<String> IS_HASH =
      Pattern.compile("[0-9a-f]{64}").asMatchPredicate();
  private static final String LEAKED_FILE = "leaked-secrets.sha256";
  private static final String REPLACED_FILE = "replaced-secrets.sha256";

  /** Call it before these keys' file is replaced. */
  void noteReplaced(AdoptedKeys last) throws IOException {
    add(REPLACED_FILE, last.secretHashes());
  }

  /** Of the last keys, and of all before them. */
  Set<String> everAdopted(AdoptedKeys last) throws IOException {
    Set<String> hashes = read(REPLACED_FILE);
    hashes.addAll(last.secretHashes());
    return hashes;
  }

  /** Returns those that have leaked: all so far, if the last keys have ended. */
  Set<String> update(AdoptedKeys last, Set<String> revoked) throws IOException {
    return add(LEAKED_FILE, revoked.contains(last.id()) ? everAdopted(last) : Set.of());
  }

  /** Copies the leaks of this user's authorities beside this one, such as that before a restore. */
  void inherit() throws IOException {
    Path parent = folder.resolve("../..").toAbsolutePath().normalize();
    Set<String> hashes = new HashSet<>();
    for (Path root : Files.isReadable(parent) ? DurableFiles.list(parent) : List.<Path>of()) {
      Path file = root.resolve(folder.getFileName()).resolve(LEAKED_FILE);
      try {
        if (Presence.isRegularFile(file) && Files.getOwner(file).equals(Files.getOwner(folder))) {
          Files.readAllLines(file, ISO_8859_1).stream().filter(IS_HASH).forEach(hashes::add);
        }
      } catch (FileSystemException closed) {
        LOG.log(Level.DEBUG, "Cannot look for leaks in " + root, closed);
      }
    }
    add(LEAKED_FILE, hashes);
  }

  /** A revoked node's folder may hold keys that release 0.2.0 replaced without a record. */
  void noteHeldIn(Path nodesFolder, String clusterId) throws IOException {
    AdoptedKeys held;
    try {
      held = AdoptedKeys.read(new CredentialFolder(nodesFolder), clusterId);
    } catch (IOException unusable) {
      // No node could run on it, and it must not hold up a revocation.
      LOG.log(Level.DEBUG, "Cannot read the adopted keys in " + nodesFolder, unusable);
      return;
    }
    noteReplaced(held);
  }

  private Set<String> add(String name, Set<String> more) throws IOException {
    Set<String> hashes = read(name);
    if (hashes.addAll(more)) {
      PrivateFiles.write(folder, name, String.join("\n", hashes) + "\n");
    }
    return hashes;
  }

  private Set<String> read(String name) throws IOException {
    Path file = folder.resolve(name);
    return new HashSet<>(Presence.exists(file) ? Files.readAllLines(file) : List.of());
  }
}
