package quarry.meta.acceptance;

import static org.awaitility.Awaitility.await;

import quarry.meta.client.ClusterAdmin;

/** Puts the lead where a test's set-up needs it. */
final class Lead {
  private Lead() {}

  /**
   * A voter can be ready before the leader has heard that it is verified, so this waits for that.
   */
  static void moveTo(ClusterAdmin admin, String voter) {
    await()
        .pollInSameThread()
        .atMost(MixedCluster.PATIENCE)
        .ignoreExceptionsMatching(
            e -> String.valueOf(e.getMessage()).contains("not up and verified"))
        .untilAsserted(() -> admin.transferLeader(voter));
  }
}
