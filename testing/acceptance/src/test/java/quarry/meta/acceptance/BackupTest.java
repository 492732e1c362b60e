package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.backup.BackupFile;
import quarry.meta.backup.BackupInfo;
import quarry.meta.backup.PinnedSource;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.storage.checkpoint.StateFolder;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.rocks.StoreOptions;

@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class BackupTest {
  @TempDir Path temp;

  @Test
  void aBackupTakenUnderTrafficRestoresAsANewClusterAtOneIndex(SharedCluster old) throws Exception {
    String bucket = old.newBucket();
    String emptyBucket = old.newBucket();
    old.client().updateBucket(bucket, BucketUpdate.of().complete(true).proved());
    ByteString body = ByteString.copyFromUtf8("done");
    old.client()
        .put(bucket, PutOp.of("é/_SUCCESS", 4, "x").body(body).location(body).metadata("a", "b"));
    ObjectInfo marker = old.client().stat(bucket, "é/_SUCCESS").object().orElseThrow();
    Path file = temp.resolve("backup.qmb");
    try (Traffic traffic = new Traffic(old.client(), "backed-up")) {
      traffic.awaitMore(1000);
      Cli.PLAIN.ok("backup", file, "--dir", old.dir());
    }
    BackupInfo info = BackupFile.verify(file);
    Path dir = temp.resolve("restored");
    Cli.PLAIN.ok(
        "restore", file, "--dir", dir, "--voters", 3, "--base-port", LoopbackPorts.findFree(18));

    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).listeners(1).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      assertThat(client.stat(bucket, marker.key()).object()).contains(marker);
      assertThat(client.statBucket(bucket).orElseThrow().complete()).isFalse();
      // The new log cannot show whether a key of an earlier inventory was deleted.
      Path inventory = Files.writeString(temp.resolve("old.csv"), "key,size,etag\ngone,1,e\n");
      Cli.Run compared =
          new Cli(dir)
              .run(
                  "compare",
                  inventory,
                  "--bucket",
                  emptyBucket,
                  "--as-of=2020-01-01T00:00:00Z",
                  "--state-dir",
                  temp);
      assertThat(compared.out()).contains("0 different, 1 undecided");
      assertThat(client.statBucket(emptyBucket)).isEqualTo(old.client().statBucket(emptyBucket));
      List<ObjectInfo> copied = OperationsTest.objects(client, "backed-up");
      assertThat(OperationsTest.objects(old.client(), "backed-up")).containsAll(copied);
      // The two keys of a batch lie at opposite ends of the scan.
      assertThat(namesUnder("a/", copied))
          .hasSizeGreaterThan(999)
          .isEqualTo(namesUnder("z/", copied));

      assertThat(client.put(bucket, PutOp.of(marker.key(), 5, "y")).index())
          .isGreaterThan(info.index());
      assertThat(client.stat(bucket, marker.key()).object().orElseThrow().version())
          .isGreaterThan(marker.version());
      assertThatThrownBy(() -> client.resume(old.client().cursor()).readIndex())
          .isInstanceOfSatisfying(
              QuarryException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.WRONG_CLUSTER));
    } finally {
      cluster.discard();
    }
    Path oldVoter = old.dir().resolve("voter-1/node.json");
    assertThat(Cli.PLAIN.run("restore", file, "--config", oldVoter).err()).contains("new identity");
  }

  @Test
  void aLocalRestoreThatStoppedBetweenItsVotersCanBeRunAgain(SharedCluster old) throws IOException {
    Path file = temp.resolve("backup.qmb");
    Cli.PLAIN.ok("backup", file, "--dir", old.dir());
    Path dir = temp.resolve("restored");
    Path obstacle = Files.createDirectories(dir.resolve("voter-2/data/log"));
    Object[] restore = {
      "restore", file, "--dir", dir, "--voters", 2, "--base-port", LoopbackPorts.findFree(15)
    };
    assertThat(Cli.PLAIN.run(restore).err()).contains("not a quarry-meta data folder");

    Files.delete(obstacle);
    assertThat(Cli.PLAIN.ok(restore).out()).startsWith("Restored");
    assertThat(Cli.PLAIN.run(restore).err()).contains("already holds a cluster");
  }

  @Test
  void aSnapshotIsTakenUpByAnotherClientWhileItsNodeHoldsIt(SharedCluster old) throws IOException {
    Optional<String> token = PinnedSource.open(old.client(), Optional.empty()).token();
    String later = old.newBucket();

    try (QuarryClient client =
        QuarryClient.builder(ClusterFile.read(old.dir()).addresses()).build()) {
      client.readIndex();
      PinnedSource resumed = PinnedSource.open(client, token);
      assertThat(resumed.token()).isEqualTo(token);
      assertThat(resumed.buckets()).noneMatch(bucket -> bucket.getName().equals(later));
      resumed.snapshot().close();

      PinnedSource fresh = PinnedSource.open(client, token);
      assertThat(fresh.buckets()).anyMatch(bucket -> bucket.getName().equals(later));
      fresh.snapshot().close();
    }
  }

  @Test
  void aDamagedBackupIsRefusedBeforeAnythingIsCreated(SharedCluster old) throws IOException {
    old.client().put(old.newBucket(), PutOp.of("key", 1, "e"));
    Path file = temp.resolve("backup.qmb");
    Cli.PLAIN.ok("backup", file, "--dir", old.dir());
    assertThat(Cli.PLAIN.run("backup", file, "--dir", old.dir()).err()).contains("already exists");
    byte[] whole = Files.readAllBytes(file);
    for (int step = 0; step <= 16; step++) {
      int offset = (int) ((whole.length - 1L) * step / 16);
      byte[] flipped = whole.clone();
      flipped[offset] ^= 4;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, offset))) {
        Cli.Run result =
            Cli.PLAIN.run("restore", Files.write(file, damaged), "--dir", temp.resolve("new"));
        assertThat(result.code()).isEqualTo(1);
        assertThat(result.err()).contains("is damaged");
      }
    }
    assertThat(temp.resolve("new")).doesNotExist();
  }

  @Test
  @Tag("slow")
  void aNodeThatHasLostARowGivesNeitherABackupNorAnExport(SharedCluster old) throws Exception {
    String bucket = old.newBucket();
    old.client().put(bucket, PutOp.of("lost", 1, "e"));
    old.client().admin().addStorageClass("BACKED_UP");
    Path file = temp.resolve("backup.qmb");
    Cli.PLAIN.ok("backup", file, "--dir", old.dir());
    Path dir = temp.resolve("restored");
    Cli.PLAIN.ok(
        "restore",
        file,
        "--dir",
        dir,
        "--voters",
        1,
        "--listeners",
        0,
        "--base-port",
        LoopbackPorts.findFree(3));
    Path live = StateFolder.liveIn(dir.resolve("voter-1/data/state"));
    try (RocksStore store = RocksStore.open(live, StoreOptions.SMALL)) {
      byte[] key = Keys.object(ByteString.copyFromUtf8(bucket), ByteString.copyFromUtf8("lost"));
      store.write(List.of(new Row(key, null)));
      store.flush();
    }

    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).listeners(0).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      assertThat(client.admin().storageClasses()).contains("BACKED_UP");
      for (String command : List.of("backup", "export")) {
        Path copy = temp.resolve("short.jsonl");
        Cli.Run run = new Cli(dir).run(command, copy);
        assertThat(run.code()).isEqualTo(1);
        assertThat(run.err()).contains("where the log counts");
        assertThat(copy).doesNotExist();
      }
    } finally {
      cluster.discard();
    }
  }

  private static List<String> namesUnder(String prefix, List<ObjectInfo> objects) {
    return objects.stream()
        .filter(object -> object.key().startsWith(prefix))
        .map(object -> object.key().substring(prefix.length()))
        .toList();
  }
}
