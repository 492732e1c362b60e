package quarry.meta.hadoop;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;

/**
 * One client for all file systems with the same settings. Hadoop makes one per bucket and user. A
 * client that refuses conflicting seeds is kept, since a new one might see only the wrong side.
 */
final class SharedClient {
  private static final Map<Settings, SharedClient> OPEN = new HashMap<>();

  private final Settings settings;
  private final QuarryClient client;
  private final Snapshots snapshots = new Snapshots();
  private int users;

  private SharedClient(Settings settings) throws IOException {
    this.settings = settings;
    QuarryClient.Builder builder = QuarryClient.builder(settings.seeds());
    if (!settings.credentials().isEmpty()) {
      builder.credentials(Path.of(settings.credentials()));
    }
    this.client = builder.build();
  }

  /** The caller must {@link #release} the result once. */
  static SharedClient acquire(Settings settings) throws IOException {
    synchronized (OPEN) {
      SharedClient shared = OPEN.get(settings);
      if (shared == null) {
        shared = new SharedClient(settings);
        OPEN.put(settings, shared);
      }
      shared.users++;
      return shared;
    }
  }

  Session newSession() {
    return client.newSession();
  }

  /** Blocks if no node has been reached yet. */
  String clusterId() {
    return client.clusterId();
  }

  Snapshots snapshots() {
    return snapshots;
  }

  void release() {
    synchronized (OPEN) {
      if (--users > 0) {
        return;
      }
      OPEN.remove(settings);
    }
    client.close();
  }
}
