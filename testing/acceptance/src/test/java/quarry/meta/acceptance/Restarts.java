package quarry.meta.acceptance;

import java.io.IOException;
import java.nio.file.Path;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.storage.Disk;

/** Restarts a node on some release, and waits until it is ready and the traffic has moved on. */
record Restarts(MixedCluster cluster, Traffic traffic) {
  void asItIs(String id, Build build) throws IOException {
    cluster.stop(id);
    startAndServe(id, build);
  }

  void emptied(String id, Build build) throws IOException {
    cluster.stop(id);
    Disk.deleteTree(Path.of(cluster.file.node(id).dataDir()));
    startAndServe(id, build);
  }

  private void startAndServe(String id, Build build) throws IOException {
    cluster.start(id, build);
    cluster.awaitReady(id);
    traffic.awaitMore(200);
  }
}
