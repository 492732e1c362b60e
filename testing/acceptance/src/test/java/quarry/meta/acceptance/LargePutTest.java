package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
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
    client.forImport().uploads().putInSteps(BUCKET, putOf(1001));
    List<Part> parts =
        client.uploads().parts(BUCKET, "talk").getPartsList().stream()
            .map(part -> part.toBuilder().clearOffset().build())
            .toList();
    Cli cli = new Cli(dir.resolve("c"));
    Path file = dir.resolve("all.jsonl");
    client.migrations().begin(BUCKET);
    cli.ok("export", file);
    client.withObjectModel().put(BUCKET, PutOp.of("talk", 1, "a client's"));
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
    client.forImport().uploads().putInSteps(BUCKET, putOf(Limits.PARTS));
    List<Part> parts = client.uploads().parts(BUCKET, "talk").getPartsList();
    cli.ok("export", dir.resolve("all.jsonl"));
    client.withObjectModel().delete(BUCKET, "talk");
    Upload ofClient = client.uploads().begin(BUCKET, PutOp.of("talk", 0, ""));
    String seeds = String.join(",", cluster.describe().addresses());
    String[] command =
        "import %s --as-of %s --revive --blobs-kept --state-dir %s --seeds %s"
            .formatted(dir.resolve("all.jsonl"), client.migrations().begin(BUCKET), dir, seeds)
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRefusedPutLeavesNoUploadAndFreesNoBlob(int bytesEach) {
    assertThatThrownBy(
            () -> client.forImport().uploads().putInSteps(BUCKET, putOf(300, bytesEach).ifExists()))
        .isInstanceOf(QuarryException.class);

    assertThat(uploads()).isEmpty();
    assertThatNoBlobIsFreed();
  }

  @Test
  void finishingAMigrationEndsOnlyImportsUploadsAndFreesNoBlob() {
    client.migrations().begin(BUCKET);
    String mark = "application/x-quarry-meta-import; parts=" + UUID.randomUUID();
    Upload left = client.uploads().begin(BUCKET, PutOp.of("talk", 0, "").contentType(mark));
    client
        .forImport()
        .uploads()
        .putPart(
            left,
            Part.newBuilder()
                .setNumber(1)
                .setSize(1)
                .setLocation(ByteString.copyFromUtf8("blob"))
                .build());
    Upload ofClient = client.uploads().begin(BUCKET, PutOp.of("talk", 0, ""));

    client.migrations().finish(BUCKET);

    assertThat(uploads()).extracting(ObjectRecord::getUploadId).containsExactly(ofClient.id());
    assertThatNoBlobIsFreed();
  }

  /** Removals go by key, so that of a last key shows the end. */
  private void assertThatNoBlobIsFreed() {
    ByteString last = ByteString.copyFromUtf8("~");
    Upload upload = client.uploads().begin(BUCKET, PutOp.of("~", 0, ""));
    client
        .forImport()
        .uploads()
        .putPart(upload, Part.newBuilder().setNumber(1).setLocation(last).build());
    client.uploads().abort(upload);
    ChangeStream stream =
        client
            .withObjectModel()
            .changesAfter(new Cursor(client.clusterId(), client.historyId(), 0, 0));
    List<ByteString> freed = new ArrayList<>();
    while (!freed.contains(last)) {
      stream
          .next(Duration.ofSeconds(1))
          .forEach(
              entry ->
                  entry.getChangesList().forEach(change -> freed.addAll(change.getFreesList())));
    }
    assertThat(freed).containsExactly(last);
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
