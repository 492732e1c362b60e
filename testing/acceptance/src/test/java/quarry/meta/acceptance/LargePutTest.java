package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Upload;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;

/** An import's put of more parts than one write holds leaves nothing behind if it is cut short. */
@Timeout(300)
@Tag("slow")
class LargePutTest {
  private static final String BUCKET = "parts";

  @TempDir Path dir;
  private LocalCluster cluster;
  private QuarryClient client;

  @BeforeEach
  void start() throws Exception {
    cluster =
        LocalCluster.start(
            new ClusterSpec(dir.resolve("c")).voters(1).listeners(0).small().withoutLedgerview());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    client.createBucket(BUCKET, BucketUpdate.of().countBlobs(true).quotaBytes(Limits.PARTS));
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    cluster.discard();
  }

  @Test
  void theUploadOfAKilledImportEndsIfItsRowIsNoLongerStored() throws Exception {
    client.uploads().putInSteps(BUCKET, putOf(1001));
    List<Part> parts =
        client.uploads().parts(BUCKET, "talk").getPartsList().stream()
            .map(part -> part.toBuilder().clearOffset().build())
            .toList();
    Cli cli = new Cli(dir.resolve("c"));
    Path file = dir.resolve("all.jsonl");
    cli.ok("export", file);
    client.put(BUCKET, PutOp.of("talk", 1, "a client's"));
    UUID hash =
        UUID.nameUUIDFromBytes(PartPage.newBuilder().addAllParts(parts).build().toByteArray());
    String mark = "application/x-quarry-meta-import; parts=" + hash;
    client.uploads().begin(BUCKET, PutOp.of("talk", 0, "").contentType(mark));

    assertThat(cli.ok("import", file, "--blobs-kept", "--state-dir", dir).out())
        .contains("1 superseded");

    assertThat(uploads()).isEmpty();
    assertThat(client.stat(BUCKET, "talk").object().orElseThrow().etag()).isEqualTo("a client's");
  }

  @Test
  void anImportThatWasKilledGoesOnWithItsOwnUpload() throws Exception {
    Cli cli = new Cli(dir.resolve("c"));
    client.uploads().putInSteps(BUCKET, putOf(Limits.PARTS));
    List<Part> parts = client.uploads().parts(BUCKET, "talk").getPartsList();
    cli.ok("export", dir.resolve("all.jsonl"));
    client.delete(BUCKET, "talk");
    Upload ofClient = client.uploads().begin(BUCKET, PutOp.of("talk", 0, ""));
    String seeds = String.join(",", cluster.describe().addresses());
    String[] command =
        "import %s --revive --blobs-kept --state-dir %s --seeds %s"
            .formatted(dir.resolve("all.jsonl"), dir, seeds)
            .split(" ");

    Process killed = Commands.process(Commands.small(command)).start();
    try {
      await()
          .atMost(MixedCluster.PATIENCE)
          .pollInterval(Duration.ofMillis(5))
          .until(() -> !killed.isAlive() || uploads().stream().anyMatch(u -> u.getPartCount() > 0));
    } finally {
      killed.destroyForcibly().waitFor();
    }
    Cli.PLAIN.ok((Object[]) command);

    assertThat(client.uploads().parts(BUCKET, "talk").getPartsList()).isEqualTo(parts);
    assertThat(uploads()).extracting(ObjectRecord::getUploadId).containsExactly(ofClient.id());
  }

  /** A collector ignores what is freed during an import, but not what is freed after it. */
  @Test
  void aRefusedPutLeavesNoBlobToBeFreedLater() throws Exception {
    assertFreesBeforeItsUploadEnds(putOf(300));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-leaves-its-upload-behind.md",
      withExceptions = AssertionError.class)
  void norDoesOneWhosePartsHaveNoBytes() throws Exception {
    assertFreesBeforeItsUploadEnds(putOf(300, 0));
  }

  private void assertFreesBeforeItsUploadEnds(PutOp put) throws Exception {
    assertThatThrownBy(() -> client.uploads().putInSteps(BUCKET, put.ifExists()))
        .isInstanceOf(QuarryException.class);

    assertThat(uploads()).isEmpty();
    JsonCaller json = new JsonCaller(cluster.describe().voters().getFirst(), BUCKET);
    List<JsonNode> changes = new ArrayList<>();
    String from = "'afterIndex':0";
    while (changes.stream().noneMatch(LargePutTest::endsUpload)) {
      JsonNode page = json.postOnly("changes", "'objectModel':true," + from).body();
      page.get("entries").forEach(entry -> entry.get("changes").forEach(changes::add));
      from = "'cursor':'" + page.get("cursor").asText() + "'";
    }
    assertThat(
            changes.stream()
                .takeWhile(change -> !endsUpload(change))
                .mapToInt(change -> change.path("frees").size())
                .sum())
        .isEqualTo(300);
  }

  private static boolean endsUpload(JsonNode change) {
    return change.get("kind").asText().equals("upload") && !change.has("after");
  }

  private List<ObjectRecord> uploads() {
    return client.uploads().list(BUCKET, "").iterator().next().getUploadsList();
  }

  private static PutOp putOf(int parts) {
    return putOf(parts, 1);
  }

  private static PutOp putOf(int parts, long bytesEach) {
    ObjectRecord.Builder record =
        ObjectRecord.newBuilder().setKey(ByteString.copyFromUtf8("talk")).setEtag("e");
    IntStream.rangeClosed(1, parts)
        .forEach(
            number ->
                record
                    .addPartListBuilder()
                    .setNumber(number)
                    .setSize(bytesEach)
                    .setLocation(ByteString.copyFromUtf8("%0800d".formatted(number))));
    return PutOp.of(record.setSize(parts * bytesEach).build());
  }
}
