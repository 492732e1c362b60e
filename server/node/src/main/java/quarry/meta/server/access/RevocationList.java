package quarry.meta.server.access;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.security.NodeSecurity;

/**
 * This node's copy of the authority's signed list, which peers pass to each other. At format level
 * 1 it is the only record. Later it still lets a node judge its peers before it has the log.
 * Thread-safe.
 */
final class RevocationList {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationList.class);

  private final NodeSecurity security;
  private final Executor files;
  private final Runnable onNews;

  /**
   * @param files runs one task at a time, and may block
   */
  RevocationList(NodeSecurity security, Executor files, Runnable onNews) {
    this.security = security;
    this.files = files;
    this.onNews = onNews;
  }

  void adopt(String signedList) throws GeneralSecurityException {
    if (security.adopt(signedList)) {
      LOG.info("Revoked credentials: {} in all", security.revocations().keyIds().size());
      files.execute(this::save);
      onNews.run();
    }
  }

  /** As {@link #adopt}, where nobody waits to hear of a bad list. */
  void offer(String signedList) {
    try {
      adopt(signedList);
    } catch (GeneralSecurityException e) {
      LOG.warn("Ignoring a list of revocations: {}", e.getMessage());
    }
  }

  /** Runs an action once what has been adopted is stored, as far as the folder allows. */
  void afterSave(Runnable action) {
    files.execute(action);
  }

  private void save() {
    try {
      security.saveRevocations();
    } catch (IOException e) {
      LOG.warn(
          "Cannot store the revocations; a restart must learn them from peers: {}", e.toString());
    }
  }
}
