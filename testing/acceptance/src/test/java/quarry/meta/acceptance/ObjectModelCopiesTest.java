package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.Archive;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.CopyOp;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.PatchOp;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.RenameOp;
import quarry.meta.client.Upload;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;

/** What the object model adds survives every kind of copy of a running cluster. */
@Timeout(200)
@Tag("slow")
class ObjectModelCopiesTest {
  private static final ByteString POLICY = ByteString.copyFromUtf8("\0é".repeat(7000));

  private static final ByteString BLOB = ByteString.copyFromUtf8("blob");

  private static final List<Part> PARTS =
      IntStream.rangeClosed(1, Limits.PARTS)
          .mapToObj(
              i ->
                  Part.newBuilder()
                      .setNumber(i)
                      .setSize(1)
                      .setEtag("e".repeat(32))
                      .setLocation(ByteString.copyFromUtf8("%064d".formatted(i)))
                      .build())
          .toList();

  private interface Check {
    void on(QuarryClient client, Cli cli) throws Exception;
  }

  @TempDir Path dir;

  @Test
  void backupsArchivesAndExportsKeepIt() throws Exception {
    Path archive = dir.resolve("archive");
    List<BucketRecord> source = new ArrayList<>();
    run(
        "source",
        (client, cli) -> {
          client.createBucket("before-base", BucketUpdate.of().owner("early").quotaObjects(7));
          whileArchiving(archive, client, () -> fill(client));
          source.addAll(describeAll(client));
          cli.ok("backup", dir.resolve("all.qmb"));
          assertThat(cli.ok("export", dir.resolve("live.jsonl")).err()).contains("open uploads");
        });
    Cli.PLAIN.ok("export", dir.resolve("past.jsonl"), "--archive", archive);
    Cli.PLAIN.ok(
        "export", dir.resolve("one.jsonl"), "--archive", archive, "--bucket", "over-quota");

    List<String> rows = rowsOf("live.jsonl");
    assertThat(rowsOf("past.jsonl")).isEqualTo(rows);
    assertThat(rowsOf("one.jsonl"))
        .isEqualTo(rows.stream().filter(row -> row.contains("over-quota")).toList());
    Cli.PLAIN.ok("export", dir.resolve("parts.jsonl"), "--archive", archive, "--bucket", "parts");
    assertThat(rowsOf("parts.jsonl")).hasSize(3).isSubsetOf(rows);
    assertThat(rows).anyMatch(row -> row.matches("\\{\"bucket\":\"plain\",\"createdMs\":\\d+}"));

    assertThat(rows).filteredOn(row -> row.contains("attributesBase64")).hasSize(2);

    checkRestore("from-backup", source, dir.resolve("all.qmb"));
    checkRestore("from-archive", source, "--archive", archive);
    run("imported", this::checkImport);
    assertThat(
            Cli.PLAIN.run("load", dir.resolve("live.jsonl"), "--dir", dir.resolve("refused")).err())
        .contains("only 'import'");
    Cli.PLAIN.ok(
        "load",
        Files.write(
            dir.resolve("no-parts.jsonl"),
            rows.stream().filter(row -> !row.contains("partCount")).toList()),
        "--as-of",
        Instant.now(),
        "--dir",
        dir.resolve("loaded"),
        "--voters",
        1,
        "--listeners",
        1,
        "--base-port",
        LoopbackPorts.findFree(9));
    run("loaded", (client, _) -> checkCounts(client, /* wasImported= */ true));
  }

  @Test
  void restoresKeepEveryVersionAndAnUndoLeavesThemToTheirMarkers() throws Exception {
    Path archive = dir.resolve("archive");
    List<ObjectVersion> source = new ArrayList<>();
    run(
        "source",
        (client, cli) -> {
          client.createBucket("kept", BucketUpdate.of().countBlobs(true));
          client.put("kept", withBlob(client, "a", "blob"));
          client.updateBucket("kept", BucketUpdate.of().enableVersioning());
          client.put("kept", PutOp.of("a", 4, "inline").body(BLOB));
          whileArchiving(
              archive,
              client,
              () -> {
                client.copy("kept", CopyOp.of("a", "b").versionId("null"));
                client.delete("kept", "a");
                client.put("kept", withBlob(client, "b", "another"));
              });
          source.addAll(versions(client));
          cli.ok("backup", dir.resolve("all.qmb"));
        });
    assertThat(source).hasSize(5);
    assertThat(exportDeleted(archive, "kept")).contains("Delete their markers");

    for (Object from : List.of(dir.resolve("all.qmb"), "--archive=" + archive)) {
      String name = from instanceof Path ? "from-backup" : "from-archive";
      Cli.PLAIN.ok(
          "restore",
          from,
          "--dir",
          dir.resolve(name),
          "--voters",
          1,
          "--base-port",
          LoopbackPorts.findFree(12));
      run(
          name,
          (client, _) -> {
            assertThat(versions(client)).isEqualTo(source);
            assertThat(client.describeBucket("kept").value().totals())
                .contains(new BucketDetails.Totals(4, BigInteger.valueOf(7)));
            String later = client.put("kept", PutOp.of("b", 1, "later")).versionId().orElseThrow();
            assertThat(versions(client).get(3).id()).isEqualTo(later);
            source
                .subList(0, 2)
                .forEach(each -> client.delete("kept", DeleteOp.of("a").versionId(each.id())));
            assertThat(client.stat("kept", "a").object().orElseThrow().location()).isEqualTo(BLOB);
          });
    }
  }

  private static List<ObjectVersion> versions(QuarryClient client) {
    return client.versions().list(ListQuery.of("kept").fullRecords()).versions();
  }

  @Test
  void undoneDeletesKeepTheirPartsAndTheirRemovedBucketsProperties() throws Exception {
    Path archive = dir.resolve("archive");
    run(
        "source",
        (client, cli) -> {
          fill(client);
          AtomicLong remadeAfter = new AtomicLong();
          client.createBucket("remade", BucketUpdate.of().owner("earlier").setting("old", BLOB));
          whileArchiving(
              archive,
              client,
              () -> {
                client.deleteBucket("remade");
                remadeAfter.set(client.readIndex());
                client.createBucket("remade", BucketUpdate.of().owner("acme").countBlobs(true));
                Upload upload = client.uploads().begin("remade", PutOp.of("talk", 0, ""));
                client
                    .uploads()
                    .putNewPart(
                        upload, PARTS.get(9).toBuilder().setNumber(2).build(), client.birthToken());
                PARTS
                    .subList(0, 4)
                    .forEach(
                        part -> client.uploads().putNewPart(upload, part, client.birthToken()));
                client.uploads().complete(upload, CompleteOp.of("e", PARTS.subList(1, 3)));
                cli.ok("export", dir.resolve("before.jsonl"));
                Instant created =
                    Instant.ofEpochMilli(
                        client.describeBucket("counted-1").value().toRecord().getCreatedMs());
                for (String bucket : List.of("remade", "counted-1", "uncounted", "over-quota")) {
                  cli.ok("rm", "-r", bucket, "--object-model");
                  client.deleteBucket(bucket);
                }
                client.async().createBucket("counted-1", created).join();
                cli.ok("rm", "-r", "parts", "--object-model");
                cli.ok(
                    "migration",
                    "begin",
                    "remade",
                    "counted-1",
                    "uncounted",
                    "over-quota",
                    "parts");
              });

          assertThat(exportDeleted(archive, "remade")).contains("removed and made again");
          for (String bucket : List.of("remade", "counted-1", "uncounted", "over-quota", "parts")) {
            Path file = dir.resolve(bucket + ".jsonl");
            Cli.PLAIN.ok(
                "export",
                file,
                "--archive",
                archive,
                "--bucket",
                bucket,
                "--deleted",
                "--index=" + remadeAfter);
            if (List.of("remade", "counted-1", "parts").contains(bucket)) {
              assertThat(cli.run("import", file).err()).contains("add --blobs-kept");
            }
            cli.ok("import", file, "--blobs-kept");
          }
          cli.ok("migration", "finish", "--all");

          cli.ok("export", dir.resolve("after.jsonl"));
          assertThat(rowsOf("after.jsonl")).isEqualTo(rowsOf("before.jsonl"));
          checkCounts(client, /* wasImported= */ true);
        });
  }

  @Test
  void deletedObjectsKeepTheRulesForTheirBlobsWhateverBecameOfTheBucket() throws Exception {
    Path archive = dir.resolve("archive");
    run(
        "source",
        (client, _) -> {
          client.createBucket("turned-off", BucketUpdate.of().countBlobs(true));
          client.createBucket("counted", BucketUpdate.of().countBlobs(true));
          client.createBucket("shared");
          client.put("shared", withBlob(client, "a", "shared/a"));
          client.copy("shared", CopyOp.of("a", "copy"));
          whileArchiving(
              archive,
              client,
              () -> {
                putAndDelete(client, "turned-off", "a");
                client.updateBucket("turned-off", BucketUpdate.of().countBlobs(false));
                client.withObjectModel().delete("shared", "copy");
                for (String bucket : List.of("counted", "shared")) {
                  putAndDelete(client, bucket, "a");
                  client.deleteBucket(bucket);
                  client.createBucket(bucket);
                  // So that --until can separate the deletes.
                  await().pollDelay(Duration.ofSeconds(1)).until(() -> true);
                  putAndDelete(client, bucket, "probe");
                }
              });
        });

    String turnedOff = exportDeleted(archive, "turned-off");
    String shared = exportDeleted(archive, "shared");
    String counted = exportDeleted(archive, "counted");
    assertSoftly(
        softly -> {
          softly.assertThat(turnedOff).contains("\"countBlobs\":true");
          softly.assertThat(shared).contains("\"objectModel\":true");
          softly.assertThat(counted).contains("countBlobs", "--until");
        });
    String until = counted.replaceFirst("(?s).*--until (\\S+),.*", "--until=$1");
    assertThat(exportDeleted(archive, "counted", until))
        .contains("\"countBlobs\":true", "\"key\":\"a\"")
        .doesNotContain("probe");
  }

  @Test
  void anUndoneDeleteSharesNoBlobWithTheKeyThatABatchMovedItTo() throws Exception {
    Path archive = dir.resolve("archive");
    List<String> buckets = List.of("unshared", "shared-early", "shared-late");
    run(
        "source",
        (client, cli) -> {
          buckets.forEach(client::createBucket);
          client.updateBucket("shared-early", BucketUpdate.of().usesObjectModel());
          whileArchiving(
              archive,
              client,
              () -> {
                client.updateBucket("shared-late", BucketUpdate.of().usesObjectModel());
                for (String bucket : buckets) {
                  Stream.of("a", "b", "c")
                      .forEach(key -> client.put(bucket, withBlob(client, key, bucket + key)));
                  client
                      .withObjectModel()
                      .batch(
                          bucket, List.of(DeleteOp.of("a"), withBlob(client, "a2", bucket + "a")));
                  client
                      .withObjectModel()
                      .batch(
                          bucket,
                          List.of(
                              withBlob(client, "b2", bucket + "b"),
                              DeleteOp.of("b"),
                              DeleteOp.of("c")));
                  client.withObjectModel().delete(bucket, "b2");
                  client.migrations().begin(bucket);
                }
              });

          for (String bucket : buckets) {
            assertThat(exportDeleted(archive, bucket).contains("--shared-locations skip"))
                .isEqualTo(bucket.equals("unshared"));
            assertThat(exportDeleted(archive, bucket, "--shared-locations=keep", "--force"))
                .contains("\"key\":\"a\"", "\"key\":\"b\"");
            exportDeleted(archive, bucket, "--shared-locations=skip", "--force");
            cli.ok("import", dir.resolve(bucket + ".jsonl"));
            assertThat(client.list(ListQuery.of(bucket)).objects())
                .extracting(ObjectInfo::key)
                .as(bucket)
                .isEqualTo(
                    bucket.equals("unshared")
                        ? List.of("a2", "b2", "c")
                        : List.of("a", "a2", "b", "b2", "c"));
          }
        });
  }

  @Test
  void theOperatorDecidesOnADeletedKeyWhoseLocationAnotherHas() throws Exception {
    Path archive = dir.resolve("archive");
    List<String> buckets = List.of("two-writes", "put-early", "resized", "across", "both-gone");
    run(
        "source",
        (client, _) -> {
          client.createBucket("other");
          for (String bucket : buckets) {
            client.createBucket(bucket);
            client.put(bucket, withBlob(client, "old", bucket));
            client.put(bucket, withBlob(client, "gone", bucket + "2"));
          }
          client.put("put-early", withBlob(client, "new", "put-early"));
          whileArchiving(
              archive,
              client,
              () -> {
                client.put("two-writes", withBlob(client, "new", "two-writes"));
                client.put("other", withBlob(client, "new", "across"));
                client.put("both-gone", withBlob(client, "renewed", "both-gone"));
                client.withObjectModel().delete("both-gone", "renewed");
                PutOp resized =
                    PutOp.of("new", 2, "x")
                        .newLocation(ByteString.copyFromUtf8("resized"), client.birthToken());
                client.withObjectModel().batch("resized", List.of(DeleteOp.of("old"), resized));
                for (String bucket : buckets) {
                  client.withObjectModel().delete(bucket, "old");
                  client.withObjectModel().delete(bucket, "gone");
                }
              });
        });

    for (String bucket : buckets) {
      assertThat(exportDeleted(archive, bucket))
          .contains("'" + bucket + "/old' has the same location");
      assertThat(dir.resolve(bucket + ".jsonl")).doesNotExist();
      assertThat(exportDeleted(archive, bucket, "--shared-locations=keep"))
          .contains("\"old\"", "\"gone\"");
      assertThat(exportDeleted(archive, bucket, "--shared-locations=skip", "--force"))
          .contains("\"gone\"")
          .doesNotContain("\"old\"");
    }
    assertThat(dir.resolve("both-gone.jsonl")).content().contains("\"renewed\"");
    long base = Archive.open(archive).bases().getFirst().index();
    Cli.Run skipping =
        Cli.PLAIN.ok(
            "export",
            dir.resolve("across.jsonl"),
            "--archive",
            archive,
            "--bucket=across",
            "--deleted",
            "--index",
            base,
            "--shared-locations=skip",
            "--force");
    assertThat(skipping.out()).contains("left out 1 ");
    assertThat(skipping.err()).contains("'across/old' has the same location as 'other/new'");
  }

  @Test
  void anObjectWithTheMostPartsAndLongLocationsCanBeImported() throws Exception {
    ByteString padding = ByteString.copyFrom(new byte[700]);
    run(
        "source",
        (client, cli) -> {
          client.createBucket("parts", BucketUpdate.of().countBlobs(true));
          Upload upload = client.uploads().begin("parts", PutOp.of("talk", 0, ""));
          try (ExecutorService threads = Executors.newFixedThreadPool(64)) {
            for (Part part : PARTS) {
              Part longer =
                  part.toBuilder().setLocation(part.getLocation().concat(padding)).build();
              threads.execute(
                  () -> client.uploads().putNewPart(upload, longer, client.birthToken()));
            }
          }
          client.uploads().complete(upload, CompleteOp.of("e", PARTS));
          cli.ok("export", dir.resolve("all.jsonl"));
          PartPage before = client.uploads().parts("parts", "talk");
          client.withObjectModel().delete("parts", "talk");

          Instant since = client.migrations().begin("parts");
          cli.ok("import", dir.resolve("all.jsonl"), "--revive", "--as-of", since, "--blobs-kept");

          PartPage after = client.uploads().parts("parts", "talk");
          assertThat(after.getPartsList()).isEqualTo(before.getPartsList());
          assertThat(after.getRecord().toBuilder().clearVersion().clearUploadId().build())
              .isEqualTo(before.getRecord().toBuilder().clearVersion().clearUploadId().build());
          assertThat(cli.ok("export", dir.resolve("again.jsonl")).err()).doesNotContain("uploads");
        });
  }

  @Test
  void aMoveFromAMarkedBucketToAnUnmarkedOneIsNoticed() throws Exception {
    Path archive = dir.resolve("archive");
    run(
        "source",
        (client, _) -> {
          Stream.of("marked", "plain", "copied", "copies").forEach(client::createBucket);
          client.updateBucket("marked", BucketUpdate.of().usesObjectModel());
          client.put("marked", withBlob(client, "old", "blob"));
          whileArchiving(
              archive,
              client,
              () -> {
                client.put("plain", withBlob(client, "new", "blob"));
                client.withObjectModel().delete("marked", "old");
                client.put("copied", withBlob(client, "old", "another"));
                client.copy("copies", CopyOp.of("old", "copy").from("copied"));
                client.withObjectModel().delete("copied", "old");
              });
        });

    assertThat(exportDeleted(archive, "marked")).contains("has the same location");
    assertThat(exportDeleted(archive, "copied")).contains("\"old\"");
  }

  @Test
  void anExportGivesNothingToALaterBucketOfTheSameName() throws Exception {
    Path file = dir.resolve("all.jsonl");
    Check keepsAway =
        (client, cli) -> {
          client.deleteBucket("data");
          assertThat(cli.run("import", file).code()).isEqualTo(4);
          assertThat(client.listBuckets("")).isEmpty();

          client.async().createBucket("data", Instant.ofEpochMilli(1)).join();
          assertThat(cli.run("import", file).code()).isEqualTo(4);
          BucketRecord later = client.describeBucket("data").value().toRecord();
          assertThat(later.hasConfig()).isFalse();
        };
    run(
        "source",
        (client, cli) -> {
          client.createBucket("data", BucketUpdate.of().owner("acme").setting("policy", BLOB));
          cli.ok("export", file);
          keepsAway.on(client, cli);
        });
    run(
        "other",
        (client, cli) -> {
          cli.ok("import", file);
          keepsAway.on(client, cli);
        });
  }

  @Test
  void aMoveIntoAPartThatWasThenReplacedIsNoticed() throws Exception {
    assertThat(exportAfterAMoveIntoAPart(1)).doesNotContain("\"key\":\"old\"");
  }

  @Test
  void aMoveIntoAPartOfAnOpenUploadIsNoticed() throws Exception {
    assertThat(exportAfterAMoveIntoAPart(2)).contains("has the same location");
  }

  private String exportAfterAMoveIntoAPart(int numberOfNextPart) throws Exception {
    Path archive = dir.resolve("archive");
    Part part = PARTS.getFirst();
    run(
        "source",
        (client, _) -> {
          Stream.of("plain", "uploads").forEach(client::createBucket);
          client.put("plain", withBlob(client, "old", "blob"));
          whileArchiving(
              archive,
              client,
              () -> {
                Upload upload = client.uploads().begin("uploads", PutOp.of("new", 0, ""));
                client
                    .uploads()
                    .putNewPart(
                        upload, part.toBuilder().setLocation(BLOB).build(), client.birthToken());
                client.withObjectModel().delete("plain", "old");
                client
                    .uploads()
                    .putNewPart(
                        upload,
                        part.toBuilder().setNumber(numberOfNextPart).build(),
                        client.birthToken());
              });
        });
    return exportDeleted(archive, "plain");
  }

  private static PutOp withBlob(QuarryClient client, String key, String location) {
    return PutOp.of(key, 1, "e")
        .newLocation(ByteString.copyFromUtf8(location), client.birthToken());
  }

  private static void putAndDelete(QuarryClient client, String bucket, String key) {
    client.put(bucket, withBlob(client, key, bucket + "/" + key));
    client.withObjectModel().delete(bucket, key);
  }

  /** Returns the export's text, or the refusal. */
  private String exportDeleted(Path archive, String bucket, Object... more) throws IOException {
    Path file = dir.resolve(bucket + ".jsonl");
    long base = Archive.open(archive).bases().getFirst().index();
    Stream<Object> export =
        Stream.of(
            "export", file, "--archive", archive, "--bucket", bucket, "--deleted", "--index", base);
    Cli.Run run = Cli.PLAIN.run(Stream.concat(export, Stream.of(more)).toArray());
    return run.code() == 0 ? Files.readString(file) : run.err();
  }

  private void whileArchiving(Path archive, QuarryClient client, Runnable writes)
      throws IOException {
    Process archiver =
        new ProcessBuilder(
                Commands.small(
                    "archive", archive.toString(), "--dir", dir.resolve("source").toString()))
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("archiver.log").toFile())
            .start();
    try {
      await()
          .atMost(MixedCluster.PATIENCE)
          .ignoreExceptions()
          .until(() -> !Archive.open(archive).bases().isEmpty());
      writes.run();
      long index = client.readIndex();
      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> Archive.open(archive).end().index() >= index);
    } finally {
      archiver.destroyForcibly().onExit().join();
    }
  }

  private static void fill(QuarryClient client) {
    client.createBucket("plain");
    client.createBucket("over-quota", BucketUpdate.of().owner("first").setting("policy", POLICY));
    client.put("over-quota", PutOp.of("a", 100, "e"));
    client.put("over-quota", PutOp.of("b", 100, "e").attributes(ByteString.copyFromUtf8("old")));
    client
        .withObjectModel()
        .batch(
            "over-quota",
            List.of(
                PatchOp.of("b", POLICY.substring(0, 4096)),
                PutOp.of("c", 1, "e").attributes(ByteString.copyFromUtf8("tags")).in("plain")));
    client.updateBucket(
        "over-quota", BucketUpdate.of().owner("=sécond").quotaBytes(50).quotaObjects(0));
    client.createBucket("reused", BucketUpdate.of().owner("gone").setting("policy", POLICY));
    client.deleteBucket("reused");
    client.createBucket("reused", BucketUpdate.of().quotaBytes(1));
    client.createBucket("counted-1", BucketUpdate.of().countBlobs(true));
    client.createBucket("counted-2", BucketUpdate.of().countBlobs(true).quotaObjects(2));
    client.put("counted-1", PutOp.of("a", 5, "e").newLocation(BLOB, client.birthToken()));
    client.copy("counted-2", CopyOp.of("a", "b").from("counted-1"));
    client.copy("counted-2", CopyOp.of("b", "c"));
    client.createBucket("uncounted");
    client.put(
        "uncounted",
        PutOp.of("a", 5, "e").newLocation(POLICY.substring(0, 9), client.birthToken()));
    client.copy("uncounted", CopyOp.of("a", "b"));
    client.rename("uncounted", RenameOp.of("b", "c").keepModified());
    client.createBucket("parts", BucketUpdate.of().countBlobs(true));
    client.put(
        "parts",
        PutOp.of(
                ObjectRecord.newBuilder()
                    .setKey(BLOB)
                    .setSize(Limits.PARTS)
                    .addAllPartList(PARTS)
                    .build())
            .newLocation(ByteString.EMPTY, client.birthToken()));
    client.copy("parts", CopyOp.of("blob", "copy"));
    Upload open = client.uploads().begin("parts", PutOp.of("open", 0, ""));
    client.uploads().putNewPart(open, PARTS.getFirst(), client.birthToken());
  }

  private static void checkParts(QuarryClient client) {
    assertThat(
            client.uploads().parts("parts", "copy").getPartsList().stream()
                .map(part -> part.toBuilder().clearOffset().build())
                .toList()
                .equals(PARTS))
        .isTrue();
  }

  private static void checkCounts(QuarryClient client, boolean wasImported) {
    client.readIndex();
    ChangeStream stream = client.withObjectModel().changesAfter(client.cursor());
    client.withObjectModel().delete("counted-2", "c");
    client.withObjectModel().delete("counted-1", "a");
    long last = client.withObjectModel().delete("counted-2", "b").index();
    List<Change> changes = new ArrayList<>();
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(
            () -> {
              stream.next(Duration.ZERO).forEach(entry -> changes.addAll(entry.getChangesList()));
              return stream.cursor().index() >= last
                  && changes.stream().anyMatch(change -> change.getFreesCount() > 0);
            });
    // The end of a migration removes the deleted objects' old parts meanwhile, and must free none.
    changes.removeIf(
        step -> step.getKind() == Change.Kind.PARTS_FREED && step.getFreesCount() == 0);
    // An imported blob is announced after its last delete, if the leader must search for holders.
    boolean isLate = wasImported && changes.getLast().getKind() == Change.Kind.PARTS_FREED;
    assertThat(changes).hasSize(isLate ? 4 : 3);
    assertThat(changes.removeLast().getFreesList()).containsExactly(BLOB);
    assertThat(changes).allMatch(change -> change.getFreesCount() == 0);
    assertThat(client.describeBucket("uncounted").value().usesObjectModel()).isTrue();
  }

  private void checkRestore(String name, List<BucketRecord> source, Object... from)
      throws Exception {
    Stream<Object> place =
        Stream.of(
            "--dir", dir.resolve(name), "--voters", 1, "--base-port", LoopbackPorts.findFree(12));
    Cli.PLAIN.ok(Stream.of(Stream.of("restore"), Stream.of(from), place).flatMap(s -> s).toArray());
    run(
        name,
        (client, cli) -> {
          assertThat(describeAll(client)).isEqualTo(source);
          cli.ok("export", dir.resolve(name + ".jsonl"));
          assertThat(rowsOf(name + ".jsonl")).isEqualTo(rowsOf("live.jsonl"));
          assertThat(cli.run("put", "over-quota/c", "--size", 1, "--etag", "e").code())
              .isEqualTo(4);
          checkParts(client);
          assertThat(client.uploads().list("parts", "").iterator().next().getUploads(0).getSize())
              .isOne();
          checkCounts(client, /* wasImported= */ false);
        });
  }

  private void checkImport(QuarryClient client, Cli cli) throws IOException {
    Path file = dir.resolve("live.jsonl");
    cli.ok("import", file, "--blobs-kept");
    cli.ok("import", file, "--blobs-kept");
    checkParts(client);
    assertThat(cli.ok("export", dir.resolve("again.jsonl")).err()).doesNotContain("holds only");
    assertThat(rowsOf("again.jsonl")).isEqualTo(rowsOf("live.jsonl"));

    client.updateBucket("over-quota", BucketUpdate.of().noQuotaBytes().noQuotaObjects());
    client.patch("plain", PatchOp.of("c", ByteString.copyFromUtf8("later")));
    Cli.Run older = cli.run("import", file, "--blobs-kept");

    assertThat(older.code()).isEqualTo(4);
    assertThat(older.err()).contains("another owner, quota or setting", "other attributes");
    assertThat(client.stat("plain", "c").object().orElseThrow().attributes().toStringUtf8())
        .isEqualTo("later");
    assertThat(client.describeBucket("over-quota").value().quotaBytes()).isEmpty();
    cli.ok("migration", "finish", "--all");
    checkCounts(client, /* wasImported= */ true);
  }

  /** A bucket that was never updated may get a new id from a restore. */
  private static List<BucketRecord> describeAll(QuarryClient client) {
    return client.listBuckets("").stream()
        .map(bucket -> client.describeBucket(bucket.name()).value().toRecord())
        .map(bucket -> bucket.hasConfig() ? bucket : bucket.toBuilder().clearId().build())
        .toList();
  }

  private List<String> rowsOf(String export) throws IOException {
    List<String> lines = Files.readAllLines(dir.resolve(export));
    return lines.subList(1, lines.size() - 1);
  }

  private void run(String name, Check check) throws Exception {
    Path home = dir.resolve(name);
    LocalCluster cluster =
        LocalCluster.start(
            new ClusterSpec(home).voters(1).listeners(1).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      check.on(client, new Cli(home));
    } finally {
      cluster.discard();
    }
  }
}
