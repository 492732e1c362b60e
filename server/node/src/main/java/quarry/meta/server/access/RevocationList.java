package quarry.meta.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.files.WholeFile;
import quarry.meta.protocol.Revocations;
import quarry.meta.security.NodeSecurity;
import quarry.meta.server.loop.Periodic;

/**
 * This node's copy of the authority's signed list, which peers pass to each other. It lets a node
 * judge its peers before it has applied the log. It is kept in the data folder, since the
 * credential folder may be old or read-only. Thread-safe.
 */
final class RevocationList implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationList.class);

  /** How long news waits to be stored, and a failure to be tried again. */
  private static final long STORE_POLL_MS = 50;

  private final NodeSecurity security;
  private final Runnable onNews;
  private final ScheduledExecutorService disk =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("revocations", true));
  private volatile int storedCount;
  private String stored = "";
  private boolean failing;

  RevocationList(NodeSecurity security, Runnable onNews) {
    this.security = security;
    this.onNews = onNews;
  }

  /** Takes up the list in the node's open data folder, and keeps it current from now on. */
  void keepIn(Path dataFolder) throws IOException {
    Path file = dataFolder.resolve(Revocations.FILE);
    try {
      security.adopt(new String(Files.readAllBytes(file), UTF_8));
    } catch (NoSuchFileException none) {
      LOG.debug("No revocations are stored in {}", dataFolder);
    } catch (GeneralSecurityException e) {
      // Such as one of a retired authority, whose successor's list includes it.
      LOG.warn("Ignoring {}: {}", file, e.getMessage());
    }
    Periodic.start(disk, () -> store(file), 0, STORE_POLL_MS);
  }

  void adopt(String signedList) throws GeneralSecurityException {
    if (security.adopt(signedList)) {
      LOG.info("Revoked credentials: {} in all", security.revocations().revokedCount());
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

  /** How many revocations a restart would find. Of two lists, the longer includes the other. */
  int storedCount() {
    return storedCount;
  }

  private void store(Path file) {
    Revocations held = security.revocations();
    if (held.text().equals(stored) || held.keyIds().isEmpty()) {
      return;
    }
    try {
      WholeFile.PRIVATE.writeText(file, held.text());
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot store the revocations, and will try again: {}", e.toString());
      }
      failing = true;
      return;
    }
    failing = false;
    stored = held.text();
    storedCount = held.keyIds().size();
    try {
      security.saveRevocations();
    } catch (IOException e) {
      LOG.info("The credential folder keeps its older revocations: {}", e.toString());
    }
  }

  @Override
  public void close() {
    disk.close();
  }
}
