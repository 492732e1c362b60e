package quarry.meta.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.meta.files.Presence;

/**
 * The hashes of adopted secrets that nodes have had, in the authority's own folder. A node's folder
 * may have leaked at any time before its revocation, so the secrets that were dropped since count.
 */
record LeakedSecrets(Path folder) {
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
