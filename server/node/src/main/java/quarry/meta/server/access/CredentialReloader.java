package quarry.meta.server.access;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.security.NodeSecurity;

/** Takes up changed files in a node's credentials, and logs each problem once. For one thread. */
final class CredentialReloader {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialReloader.class);

  private interface Reload {
    void run() throws IOException, GeneralSecurityException;
  }

  private final NodeSecurity security;
  private final RevocationList list;
  private final Gatekeeper gatekeeper;
  private final Runnable onNewAuthorities;
  private String adoptedList = "";
  private List<String> lastProblems = List.of();

  CredentialReloader(
      NodeSecurity security,
      RevocationList list,
      Gatekeeper gatekeeper,
      Runnable onNewAuthorities) {
    this.list = list;
    this.security = security;
    this.gatekeeper = gatekeeper;
    this.onNewAuthorities = onNewAuthorities;
  }

  /** One bad file must not keep the others from being taken up. */
  void reload() {
    List<String> problems = new ArrayList<>();
    for (Reload reload :
        List.<Reload>of(
            this::reloadSecret,
            this::reloadAdoptedKeys,
            this::reloadAuthorities,
            this::reloadRevocations)) {
      try {
        reload.run();
      } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
        problems.add("Keeping the old credentials: " + e);
      }
    }
    String newest = security.accessKeys().newestFingerprint();
    if (gatekeeper.isRetired(newest)) {
      problems.add("The log does not accept the root secret " + newest + "; its keys are refused");
    }
    if (security.adoptedKeys().needAdoptingAgain()) {
      problems.add(
          "Refusing the keys that release 0.2.0 adopted, since Quarry may limit them;"
              + " run 'quarry-meta credentials adopt' again");
    }
    problems.stream().filter(problem -> !lastProblems.contains(problem)).forEach(LOG::warn);
    lastProblems = problems;
  }

  private void reloadSecret() throws IOException {
    if (security.reloadAccessKeys(gatekeeper::isLogged)) {
      LOG.info("Now holding the root secrets {}", security.accessKeys().fingerprints());
    }
  }

  private void reloadAdoptedKeys() throws IOException {
    if (security.reloadAdoptedKeys()) {
      LOG.info("Now holding {} adopted keys", security.adoptedKeys().count());
    }
  }

  private void reloadRevocations() throws IOException, GeneralSecurityException {
    String found = security.listInFolder().orElse(adoptedList);
    if (!found.equals(adoptedList)) {
      list.adopt(found);
      adoptedList = found;
    }
  }

  private void reloadAuthorities() throws IOException {
    if (security.reloadAuthorities()) {
      LOG.info("Now trusting the authorities in the new ca.pem");
      onNewAuthorities.run();
    }
  }
}
