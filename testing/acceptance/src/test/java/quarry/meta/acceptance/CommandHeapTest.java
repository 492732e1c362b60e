package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.ObjectRecord;

/** What an import needs of its heap, and how a command ends that has too little. */
@Tag("slow")
class CommandHeapTest {
  private static final int KILLED = 137;

  @TempDir private Path dir;

  @Test
  void rowsWithManyMetadataEntriesNeedLittleHeap() throws Exception {
    String metadata =
        IntStream.range(0, 250).mapToObj("\"t%d\":\"\""::formatted).collect(joining(","));
    try (Writer file = Files.newBufferedWriter(dir.resolve("k.jsonl"))) {
      for (int i = 0; i < 20_000; i++) {
        file.write("{\"key\":\"k%d\",\"size\":1,\"userMetadata\":{%s}}\n".formatted(i, metadata));
      }
    }

    assertThat(check("ledgerview", "-Xmx384m", "k.jsonl")).as(this::errors).isZero();
    assertThat(dir.resolve("out")).content().contains("Would import 20,000 objects");
  }

  @Test
  void shortRowsOverRecordsWithManyMetadataEntriesFitTheHeap() throws Exception {
    ObjectRecord.Builder rich = ObjectRecord.newBuilder().setSize(1).setEtag("e");
    IntStream.range(0, 250)
        .forEach(i -> rich.addUserMetadataBuilder().setName("t" + i).setValue("v"));
    List<String> keys = IntStream.range(0, 32_000).mapToObj(i -> "k" + i).toList();
    String rest = ",1,e,GLACIER\n";
    Files.writeString(
        dir.resolve("k.csv"), "key,size,etag,storageClass\n" + String.join(rest, keys) + rest);
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(0);
    try (LocalCluster cluster = LocalCluster.start(spec.small().withoutLedgerview());
        QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.createBucket("logs");
      for (int from = 0; from < keys.size(); from += 200) {
        client.batch(
            "logs",
            keys.subList(from, from + 200).stream()
                .map(key -> PutOp.of(rich.setKey(ByteString.copyFromUtf8(key)).build()))
                .toList());
      }

      assertThat(
              run(
                  "command",
                  "-Xmx768m",
                  "import",
                  "k.csv",
                  "--bucket=logs",
                  "--reclassify",
                  "--dir=c"))
          .as(this::errors)
          .isZero();
      assertThat(dir.resolve("out")).content().contains("Imported 32,000 objects");
    }
  }

  @Test
  void bucketsSettingsMayOutgrowTheHeap() throws Exception {
    String policy = "cG9s".repeat(5000);
    try (Writer file = Files.newBufferedWriter(dir.resolve("k.jsonl"))) {
      file.write(
          "{\"format\":\"quarry-meta-export\",\"version\":1,\"clusterId\":\"c\",\"index\":1}\n");
      for (int i = 0; i < 4000; i++) {
        file.write(
            """
            {"bucket":"b-%d","createdMs":1000,"bucketConfig":{"settings":{"a":"%s","b":"%s"}}}
            """
                .formatted(i, policy, policy));
      }
      file.write("{\"end\":\"quarry-meta-export\",\"rows\":4000}\n");
    }
    ClusterSpec spec = new ClusterSpec(dir.resolve("c")).voters(1).listeners(0).small();
    try (LocalCluster cluster =
            LocalCluster.start(spec.withoutLedgerview().jvmFlags(_ -> List.of("-Xmx1g")));
        QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      for (String round : List.of("makes the buckets", "finds them")) {
        assertThat(run("command", "-Xmx96m", "import", "k.jsonl", "--dir=c"))
            .as(() -> round + errors())
            .isZero();
      }
      assertThat(client.describeBucket("b-3999").value().toRecord().getSettingsMap())
          .containsEntry("b", ByteString.copyFromUtf8("pol".repeat(5000)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"command", "ledgerview", "load"})
  void anExhaustedHeapGivesNoCodeThatSaysWhatHappened(String profile) throws Exception {
    // A manifest is read whole to check it, so the heap ends at one stroke.
    Files.write(dir.resolve("manifest.json"), new byte[40 << 20]);
    Files.writeString(dir.resolve("manifest.checksum"), "0");

    assertThat(check(profile, "-Xmx32m", "manifest.json")).as(this::errors).isEqualTo(KILLED);
    assertThat(errors()).contains("OutOfMemoryError");
    assertThat(dir.resolve("out")).isEmptyFile();
  }

  private int check(String profile, String heap, String file)
      throws IOException, InterruptedException {
    return run(profile, heap, "import", file, "--bucket=logs", "--dry-run");
  }

  private int run(String profile, String heap, String... words)
      throws IOException, InterruptedException {
    List<String> command = Commands.build(null, profile, List.of(heap), words);
    Process process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectOutput(dir.resolve("out").toFile())
            .redirectError(dir.resolve("err").toFile())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(2))).as("it ended").isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly();
    }
  }

  private String errors() {
    return contentOf(dir.resolve("err").toFile());
  }
}
