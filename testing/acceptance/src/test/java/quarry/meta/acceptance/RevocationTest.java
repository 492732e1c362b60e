package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.security.Authority;

/** Revoked credentials and replaced secrets stay so, whatever the nodes' folders say. */
@Tag("slow")
class RevocationTest {
  private static final String PUT =
      "{\"bucket\": \"photos\", \"key\": \"k\", \"size\": 1, \"etag\": \"e\"}";
  private static final String SECRET = "access-keys.secret";
  private static final String REVOKED = "revoked.txt";
  private static final int PARTLY_DONE = 8;

  @TempDir Path temp;

  @SuppressWarnings("NullAway.Init") // Each test starts it, from the release that it needs.
  private SecureCluster cluster;

  private void start(Build build) throws IOException {
    cluster = new SecureCluster(temp, build);
    for (String node : SecureCluster.NODES) {
      cluster.awaitReady(node);
    }
    admin("mb", "photos");
    cluster.credentials("add", "writer", "--role", "write");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aRevocationOutlivesEveryNodesListAndNeverCostsTheQuorum() throws Exception {
    start(Build.NEW);
    String token = cluster.token("writer");
    String emptyList = Files.readString(cluster.listenerCopy().resolve(REVOKED));
    assertThat(put("listener", token)).isEqualTo(200);
    admin("credentials", "revoke", cluster.folder(""), "writer");
    assertStaysRevoked(token, emptyList);

    cluster.moveLeadTo("voter-1");
    cluster.kill("voter-3");
    Cli.Run refused =
        cluster.as("admin", "credentials", "revoke", cluster.folder(""), "voter-2", "--not-leaked");
    assertThat(refused.err()).contains("Nothing was revoked");
    assertThat(cluster.credentials("list")).containsPattern("voter-2 +voter +expires");
    admin("credentials", "revoke", cluster.folder(""), "voter-3", "--not-leaked");
    assertThat(put("listener", cluster.token("admin"))).isEqualTo(200);
  }

  @Test
  void aRevokedVoterMakesNoQuorumAfterACrashWithOldFolders() throws Exception {
    start(Build.NEW);
    String emptyList = Files.readString(cluster.listenerCopy().resolve(REVOKED));
    cluster.moveLeadTo("voter-3");
    admin("credentials", "revoke", cluster.folder(""), "voter-3", "--not-leaked");
    SecureCluster.NODES.forEach(cluster::kill);
    for (String node : SecureCluster.NODES) {
      Files.writeString(cluster.folderOf(node).resolve(REVOKED), emptyList);
    }
    Files.deleteIfExists(cluster.dataOf("voter-3").resolve(REVOKED));
    int before = cluster.logs().length();

    cluster.start("voter-1", Build.NEW);
    cluster.start("voter-3", Build.NEW);
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(() -> cluster.logs().substring(before).contains("voter-3 has been revoked"));

    assertThat(cluster.logs().substring(before)).doesNotContain("Leading term");
    cluster.start("voter-2", Build.NEW);
    awaitStatus("voter-1", cluster.token("writer"), 200);
  }

  @Test
  void aVotersRevocationThatNeverArrivedCannotCostTheQuorumLater() throws Exception {
    start(Build.NEW);
    cluster.moveLeadTo("voter-1");
    new Authority(cluster.folder("")).revoke("voter-2");

    assertThat(
            cluster
                .as("admin", "credentials", "revoke", cluster.folder(""), "voter-3", "--not-leaked")
                .err())
        .contains("without voter-2 and voter-3", "Nothing was revoked");
    cluster.kill("voter-3");
    assertThat(cluster.as("admin", "credentials", "revoke", cluster.folder(""), "writer").err())
        .contains("without voter-2", "Nothing was revoked");
    assertThat(put("listener", cluster.token("writer"))).isEqualTo(200);
  }

  @Test
  void aReplacedSecretIsRefusedByAListenerThatStillHoldsIt() throws Exception {
    start(Build.NEW);
    String first = cluster.token("writer");
    admin("credentials", "rotate", cluster.folder(""), "--overlap", "1h");
    String second = cluster.token("writer");
    assertThat(put("listener", first)).isEqualTo(200);
    awaitStatus("listener", second, 503);
    Files.writeString(
        cluster.listenerCopy().resolve(SECRET),
        Files.readString(cluster.folder("listener").resolve(SECRET)));
    awaitStatus("listener", second, 200);
    assertThat(put("listener", first)).isEqualTo(200);

    // By hand, as release 0.1.0 documented it, and with the listener forgotten.
    String replacement = "5".repeat(64);
    for (String folder : List.of("authority", "voter-1", "voter-2", "voter-3")) {
      Files.writeString(cluster.folder(folder).resolve(SECRET), replacement + "\n");
    }
    cluster.credentials("add", "newcomer", "--role", "write");
    admin("credentials", "revoke", cluster.folder(""), "newcomer");
    cluster.credentials("add", "newcomer", "--role", "write");
    awaitStatus("voter-1", cluster.token("newcomer"), 200);
    cluster.kill("listener");
    cluster.start("listener", Build.NEW);
    assertRefusedFromTheStart("listener", second);
    assertThat(put("listener", first)).isEqualTo(401);
    assertThat(cluster.logs()).doesNotContain(replacement);
  }

  @Test
  void aRevocationSaysIfItCouldNotSignForASecretThatWasMadeByHand() throws Exception {
    start(Build.NEW);
    cluster.credentials("add", "other", "--role", "write");
    String ofOldSecret = cluster.token("admin");
    String replacement = "AB".repeat(32);
    for (String node : SecureCluster.NODES) {
      Files.writeString(cluster.folderOf(node).resolve(SECRET), replacement);
    }
    Path secret = cluster.folder("authority").resolve(SECRET);

    Files.writeString(secret, "ab".repeat(32));
    Cli.Run lowerCase = cluster.as("admin", "credentials", "revoke", cluster.folder(""), "writer");
    awaitStatus("voter-1", cluster.token("writer"), 401);
    Files.writeString(secret, replacement);
    Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-r--r--"));
    Cli.Run readable = cluster.as("admin", "credentials", "revoke", cluster.folder(""), "other");
    awaitStatus("voter-1", cluster.token("other"), 401);

    awaitStatus("voter-1", ofOldSecret, 200);
    assertThat(List.of(lowerCase.code(), readable.code())).containsOnly(PARTLY_DONE);
    assertThat(lowerCase.err()).contains("Revoked writer", "upper-case", "may still work");
    assertThat(readable.err()).contains("Revoked other", "chmod", "may still work");

    Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-------"));
    admin("credentials", "revoke", cluster.folder(""), "other");
    awaitStatus("voter-1", ofOldSecret, 401);
  }

  @Test
  void oldAndNewNodesShareRevocationsWhichOutliveTheUpgrade() throws Exception {
    start(Build.OLD);
    String token = cluster.token("writer");
    String emptyList = Files.readString(cluster.listenerCopy().resolve(REVOKED));
    restart("voter-1");
    cluster.moveLeadTo("voter-1");
    assertThat(put("listener", token)).isEqualTo(200);
    admin("credentials", "revoke", cluster.folder(""), "writer");
    for (String node : SecureCluster.NODES) {
      awaitStatus(node, token, 401);
    }

    cluster.credentials("add", "tenant", "--role", "write", "--bucket", "photos");

    for (String node : List.of("voter-2", "voter-3", "listener")) {
      restart(node);
    }
    await().atMost(MixedCluster.PATIENCE).until(() -> cluster.as("admin", "upgrade").code() == 0);
    awaitStatus("listener", cluster.token("tenant"), 200);
    assertStaysRevoked(token, emptyList);
  }

  /** Kills every node, and starts each with a list from before the revocation. */
  private void assertStaysRevoked(String token, String oldList) throws Exception {
    SecureCluster.NODES.forEach(cluster::kill);
    for (String node : SecureCluster.NODES) {
      Files.writeString(cluster.folderOf(node).resolve(REVOKED), oldList);
      cluster.start(node, Build.NEW);
    }
    assertRefusedFromTheStart("listener", token);
    for (String node : SecureCluster.NODES) {
      cluster.awaitReady(node);
      assertThat(put(node, token)).isEqualTo(401);
    }
  }

  private void assertRefusedFromTheStart(String node, String token) {
    List<Integer> seen = new CopyOnWriteArrayList<>();
    await()
        .atMost(MixedCluster.PATIENCE)
        .pollInterval(Duration.ofMillis(1))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> seen.add(put(node, token)) && seen.getLast() != 503);
    assertThat(seen.getLast()).isIn(401, 403);
  }

  private void restart(String node) throws IOException {
    cluster.kill(node);
    cluster.start(node, Build.NEW);
    cluster.awaitReady(node);
  }

  private void admin(Object... arguments) {
    Cli.Run run = cluster.as("admin", arguments);
    assertThat(run.code()).as(run.err()).isZero();
  }

  private void awaitStatus(String node, String token, int status) {
    await()
        .atMost(MixedCluster.PATIENCE)
        .untilAsserted(() -> assertThat(put(node, token)).isEqualTo(status));
  }

  private int put(String node, String token) throws IOException, InterruptedException {
    return cluster.post(node, "put", PUT, token).statusCode();
  }
}
