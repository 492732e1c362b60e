package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;

/** Real programs of the unsupported releases, against a cluster at the newest format level. */
@Tag("slow")
class OldClientsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource(names = {"FIRST", "SECOND", "THIRD", "FOURTH"})
  void theyStatAndListAndAreToldToUpgradeForTheRest(Build old) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.NEW, 1, 1)) {
      cluster.build(old);
      cluster.client.createBucket("logs");
      cluster.client.put("logs", PutOp.of("kept", 7, "e").attributes(ByteString.copyFromUtf8("a")));
      cluster.client.put("logs", PutOp.of("gone", 1, "e"));
      cluster.client.delete("logs", "gone");
      ObjectInfo kept = cluster.client.stat("logs", "kept").object().orElseThrow();

      for (String read : List.of("stat logs/kept", "ls logs", "ls logs --pinned")) {
        Cli.Run run = cluster.run(old, read);
        assertThat(run.code()).as("%s: %s", read, run).isZero();
        assertThat(run.out()).contains("kept").doesNotContain("gone");
      }

      for (String words : refusedCommands(old)) {
        Cli.Run run = cluster.run(old, words);
        assertThat(run.code()).as("%s: %s", words, run).isNotZero();
        assertThat(run.out()).as(words).contains("upgrade it to 0.5.0 or later");
      }
      assertThat(dir.resolve("all.qmb")).doesNotExist();
      assertThat(cluster.client.stat("logs", "kept").object()).contains(kept);
      assertThat(cluster.client.stat("logs", "gone").exists()).isFalse();
    }
  }

  private List<String> refusedCommands(Build old) throws IOException {
    Path rows = Files.writeString(dir.resolve("a.csv"), "bucket,key,size,etag\nlogs,gone,1,e\n");
    return List.of(
        "put logs/kept --size 1 --etag f",
        "rm logs/kept",
        "watch --after 0 --limit 1" + (old == Build.FOURTH ? " --trust-index" : ""),
        "backup " + dir.resolve("all.qmb"),
        old.compareTo(Build.THIRD) < 0
            ? "mb more"
            : "import " + rows + " --revive --state-dir " + dir);
  }
}
