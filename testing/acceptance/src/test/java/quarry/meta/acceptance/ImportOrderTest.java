package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.Cursor;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.ListingMark;
import quarry.meta.protocol.wire.ErrorCode;

/** An import lets no older data win, and reports what it cannot settle. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class ImportOrderTest {
  private static final String HEADER = "key,size,etag,modified,storageClass,isDeleteMarker\n";
  private static final Instant JANUARY = Instant.parse("2020-01-01T10:00:30Z");
  private static final Instant MARCH = Instant.parse("2020-03-01T10:00:30Z");
  private static final Instant JUNE = Instant.parse("2020-06-01T10:00:30Z");

  private final QuarryClient client;
  private final Cli cli;
  private String bucket;
  @TempDir private Path dir;

  ImportOrderTest(SharedCluster cluster) {
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/import-lets-older-data-win.md",
      withExceptions = AssertionError.class)
  void outsideAMigrationNoRowReplacesABackdatedPutThatIsLaterThanItsFile() throws IOException {
    Path file = csv("a,5,listed," + MARCH + ",,");
    client.put(bucket, PutOp.of("a", 6, "restored").modified(JANUARY));

    load(file, "--as-of", JUNE);

    assertThat(stored()).containsExactly("a restored STANDARD");
  }

  @Test
  void aSupersededRowLendsNothingToALaterOne() throws IOException {
    client.put(bucket, PutOp.of("a", 5, "e").modified(MARCH));

    Cli.Run run = load(csv("a,5,e," + JANUARY + ",GLACIER,"), csv("a,5,e," + JUNE + ",,"));

    assertThat(stored()).containsExactly("a e STANDARD");
    assertThat(run.out()).contains("Imported 1 objects", "1 superseded");
  }

  @Test
  void aMarkerBetweenTwoObjectsPartsThemInEitherOrderOfTheRows() throws IOException {
    ByteString freed = ByteString.copyFrom("freed", UTF_8);
    client.put(bucket, PutOp.of("a", 5, "e").modified(JANUARY).location(freed));
    client.put(bucket, PutOp.of("b", 5, "e").modified(JANUARY).location(freed));
    String marker = ",,," + MARCH + ",,true";
    String again = ",5,e," + JUNE + ",,";

    assertThat(load(csv("a" + marker, "b" + again), csv("a" + again, "b" + marker)).code())
        .isZero();

    assertThat(client.listAll(ListQuery.of(bucket).fullRecords()).objects())
        .extracting(ObjectInfo::location)
        .containsExactly(ByteString.EMPTY, ByteString.EMPTY);
  }

  @Test
  void twoInventoriesWithAChangeOfClassCanBeImportedAgain() throws IOException {
    Object[] both = {inventory(MARCH, "STANDARD"), inventory(JUNE, "GLACIER")};

    assertThat(load(both).code()).isZero();
    assertThat(load(both).code()).isZero();

    assertThat(stored()).containsExactly("a e GLACIER");
  }

  @Test
  void rowsOfOneKeyMeetHoweverFarApartTheyAre() throws IOException {
    Path file =
        csv(
            "gone,,," + JUNE + ",,true",
            "twice,7,new," + JUNE + ",,",
            "filler,1,e,,,\n".repeat(100_000),
            "gone,5,old," + JANUARY + ",,",
            "twice,5,old," + JANUARY + ",,");

    assertThat(load(file).code()).isZero();
    assertThat(stored()).containsExactly("filler e STANDARD", "twice new STANDARD");
    assertThat(overwrite(file).code()).isZero();
    assertThat(stored()).containsExactly("filler e STANDARD", "twice new STANDARD");
  }

  @Test
  void aRowOfAnUnknownClassDoesNotHideAGoodOneOfItsKey() throws IOException {
    Cli.Run run = load(csv("a,5,old," + JANUARY + ",,", "a,5,new," + JUNE + ",NO_SUCH,"));

    assertThat(run.code()).isEqualTo(2);
    assertThat(stored()).containsExactly("a old STANDARD");
  }

  @Test
  void aTimeWithoutSecondsSettlesNothingWithinItsMinute() throws IOException {
    client.put(bucket, PutOp.of("a", 5, "old").modified(JANUARY));
    assertThat(load(csv("b,5,new,2020-01-01 10:00Z,,")).code()).isZero();

    Cli.Run run = load(csv("a,5,new,2020-01-01 10:00Z,,", "b,5,old," + JANUARY + ",,"));

    assertThat(run.out()).contains("0 superseded, 2 unsettled");
    assertThat(run.err()).contains("without seconds");
    assertThat(stored()).containsExactly("a old STANDARD", "b new STANDARD");
    assertThat(load(csv("a,5,new,2020-01-01 10:01Z,,")).out()).contains("Imported 1 objects");
  }

  @Test
  void aTimeInTheFutureSettlesNothing() throws IOException {
    Instant future = Instant.now().plus(Duration.ofDays(365));
    client.put(bucket, PutOp.of("a", 5, "stored").modified(future));
    client.put(bucket, PutOp.of("b", 5, "stored"));

    Cli.Run run = load(csv("a,5,row," + JUNE + ",,", "b,5,row," + future + ",,"));

    assertThat(run.out()).contains("0 superseded, 2 unsettled");
    assertThat(run.err()).contains("in the future");
    assertThat(stored()).containsExactly("a stored STANDARD", "b stored STANDARD");
  }

  @Test
  void theClustersOwnExportUndoesNothingThatCameAfterIt() throws IOException {
    for (String key : List.of("deleted", "early", "replaced", "tiered")) {
      client.put(bucket, PutOp.of(key, 5, "e").modified(MARCH));
    }
    client.delete(bucket, "early");
    // As an export of deleted objects does, it has a key that was gone by then.
    Path stale = export(client.clusterId(), "early");
    Instant since = client.migrations().begin(bucket);
    assertThat(load(stale, "--as-of", since).err()).contains("from before the migration");
    Path file = export(client.clusterId(), "deleted", "early", "replaced", "tiered");
    client.delete(bucket, "deleted");
    client.put(bucket, PutOp.of("replaced", 5, "copied").modified(JANUARY));
    client.put(bucket, PutOp.of("tiered", 5, "e").modified(MARCH).storageClass("GLACIER"));

    Cli.Run run = load(file);

    List<String> kept = List.of("early e STANDARD", "replaced copied STANDARD", "tiered e GLACIER");
    assertThat(stored()).isEqualTo(kept);
    assertThat(run.code()).isEqualTo(4);
    assertThat(run.out()).contains("3 unsettled");
    assertThat(run.err()).contains(":2: not imported: a client has deleted the key");

    assertThat(load(file, "--revive", "--as-of", since).out()).contains("3 unsettled");
    assertThat(stored()).isEqualTo(kept);
  }

  static boolean fillsLogPast(QuarryClient client, Cursor cursor) {
    Random random = new Random(client.index());
    for (int i = 0; i < 100; i++) {
      byte[] body = new byte[4096];
      random.nextBytes(body);
      client.put("logs", PutOp.of("filler", body.length, "e").body(ByteString.copyFrom(body)));
    }
    // Well past the cursor, since the export may be a few entries later.
    Cursor later = new Cursor(cursor.clusterId(), cursor.historyId(), cursor.index() + 90, 0);
    return catchThrowable(() -> client.changesAfter(later).next(Duration.ZERO))
            instanceof QuarryException refused
        && refused.code() == ErrorCode.CURSOR_COMPACTED;
  }

  @Test
  void anotherClustersExportIsLoaded() throws IOException {
    assertThat(load(export("another", "a")).code()).isZero();
    assertThat(stored()).containsExactly("a e STANDARD");
  }

  @Test
  void twoExportsOfOneClusterAreRefused() throws IOException {
    Path first = exportOf("another", 7, 200, row("a", "old", JANUARY));
    Path second = exportOf("another", 7, 100, row("b", "new", JUNE));

    Cli.Run run = load(first, second);

    assertThat(run.code()).isEqualTo(2);
    assertThat(run.err()).contains("two exports");
    assertThat(stored()).isEmpty();
    assertThat(load(first, first, exportOf("third", 7, 100, row("a", "new", JUNE))).code())
        .isZero();
    assertThat(stored()).containsExactly("a new STANDARD");
  }

  @Test
  void oldVersionsAreCountedAndFailTheImportUnlessTheyAreToBeSkipped() throws IOException {
    String old = row("a", "old", JANUARY).replace("}", ",'isLatest':false}");
    Path file = jsonl(old, old, old.replace("}", ",'isDeleteMarker':true}"), row("a", "e", JUNE));

    Cli.Run run = load(file);

    assertThat(run.code()).isEqualTo(4);
    assertThat(run.out()).contains("Imported 1 objects", "1 superseded", "2 old versions");
    assertThat(load(file, "--skip-old-versions").code()).isZero();
  }

  @Test
  void anInventoryWithoutClassesNeedsAStatedOne() throws IOException {
    Path manifest = inventory(JUNE, "IGNORED");
    Files.writeString(manifest, Files.readString(manifest).replace("StorageClass", "Other"));

    assertThat(load(manifest).err()).contains("--default-class");
    assertThat(stored()).isEmpty();
    assertThat(load(manifest, "--default-class", "GLACIER").code()).isZero();
    assertThat(stored()).containsExactly("a e GLACIER");
  }

  @Test
  void ofTwoRowsOfOneObjectTheNewerGivesItsLocation() throws IOException {
    client.put(bucket, PutOp.of("replaced", 9, "other").modified(JANUARY));
    client.put(
        bucket,
        PutOp.of("stored", 5, "e").modified(JANUARY).location(ByteString.copyFromUtf8("OLD")));
    StringBuilder rows = new StringBuilder("key,size,etag,modified,location\n");
    for (String key : List.of("free", "replaced", "stored")) {
      rows.append("%s,5,e,%s,\n".formatted(key, JUNE));
      rows.append("%s,5,e,%s,TkVX\n%s,5,e,%s,T0xE\n".formatted(key, JUNE, key, MARCH));
    }
    rows.append("tied,5,e,%s,T0xE\n".formatted(MARCH));
    rows.append("tied,5,e,%s,T0xE\ntied,5,e,%s,TkVX\n".formatted(JUNE, JUNE));

    Cli.Run run = load(Files.writeString(dir.resolve("k.csv"), rows));

    assertThat(client.listAll(ListQuery.of(bucket).fullRecords()).objects())
        .extracting(object -> object.key() + " " + object.location().toStringUtf8())
        .containsExactly("free NEW", "replaced NEW", "stored OLD");
    assertThat(run.out())
        .as("a row in doubt, and the row that it holds up, for two keys")
        .contains("4 unsettled");
  }

  @Test
  void anExportOfAnotherHistoryOfThisClusterIsSettledByItsTimes() throws IOException {
    client.put(bucket, PutOp.of("a", 5, "old").modified(JANUARY));
    String cluster = client.clusterId();
    long index = client.readIndex();
    String newer = row("a", "new", JUNE);

    assertThat(load(exportOf(cluster, client.historyId(), index, newer)).err())
        .contains("has been written since");
    assertThat(load(exportOf(cluster, ~client.historyId(), index, newer)).code()).isZero();
    assertThat(stored()).containsExactly("a new STANDARD");
    assertThat(load(exportOf(cluster, 0, index, row("a", "x", JUNE.plusSeconds(9)))).err())
        .contains("has been written since");
  }

  @Test
  void aLaterExportIsNotPassedOverForItsOlderTime() throws IOException {
    load(exportOf("another", 7, 100, row("a", "monday", JUNE)));

    Cli.Run run = load(exportOf("another", 7, 200, row("a", "backdated", JANUARY)));

    assertThat(run.out()).contains("0 superseded, 1 unsettled");
    assertThat(stored()).containsExactly("a monday STANDARD");
  }

  @Test
  void anExportsRowIsAWholeRecord() throws IOException {
    client.put(bucket, PutOp.of("a", 5, "e").modified(MARCH).contentType("t").metadata("n", "v"));
    assertThat(compare(exportOf("another", 7, 100, row("a", "e", MARCH)))).contains("content type");

    assertThat(load(exportOf("another", 7, 100, row("a", "e", JUNE))).code()).isZero();

    ObjectInfo object = client.stat(bucket, "a").object().orElseThrow();
    assertThat(object.contentType()).isEmpty();
    assertThat(object.record().getUserMetadataList()).isEmpty();
  }

  @Test
  void aNewUploadOfTheSameBytesNeverGetsTheOldParts() throws IOException {
    String parts = ",'partCount':1,'parts':[{'partNumber':1,'size':5,'etag':'p','location':'%s'}]}";
    Path old = jsonl(row("a", "e", JANUARY).replace("}", parts.formatted("T0xE")));
    load(old);
    assertThat(load(old).out()).contains("1 rows were already stored");

    assertThat(load(jsonl(row("a", "e", JUNE).replace("}", parts.formatted("TkVX")))).err())
        .contains("another location");
    assertThat(compare(old)).doesNotContain("other parts");
    assertThat(compare(jsonl(row("a", "e", JANUARY).replace("}", parts.formatted("TkVX")))))
        .contains("other parts");

    assertThat(load(csv("a,,," + MARCH + ",,true", "a,5,e," + JUNE + ",,")).code()).isZero();
    assertThat(client.uploads().parts(bucket, "a").getPartsList()).isEmpty();
    overwrite(old);
    assertThat(client.uploads().parts(bucket, "a").getPartsList()).hasSize(1);
    overwrite(jsonl(row("a", "e", JUNE)));
    assertThat(client.uploads().parts(bucket, "a").getPartsList()).isEmpty();
  }

  @Test
  void aRenamedObjectIsDatedByItsRename() throws IOException {
    String object = row("a", "e", JANUARY);
    String away = row("a", "", MARCH).replace("}", ",'isDeleteMarker':true}");
    Path dated = jsonl(away, object.replace("}", ",'placedMs':" + JUNE.toEpochMilli() + "}"));
    load(jsonl(object));

    assertThat(load(jsonl(away, object)).err()).contains("placedMs");
    assertThat(stored()).containsExactly("a e STANDARD");
    assertThat(load(dated).code()).isZero();
    assertThat(load(jsonl(away)).out()).contains("1 superseded");
    assertThat(stored()).containsExactly("a e STANDARD");
    assertThat(overwrite(dated).code()).isZero();
    assertThat(stored()).containsExactly("a e STANDARD");
  }

  @Test
  void aRowWithoutATimeIsFromBetweenItsFilesStartAndItsImport() throws IOException {
    load(csv("a,5,old,,,", "b,5,old,,,"), "--as-of", MARCH);
    Path changes = csv("a,5,new," + JUNE + ",,", "b,,," + JUNE + ",,true");

    assertThat(load(csv("a,5,older," + JANUARY + ",,")).out()).contains("1 superseded");
    assertThat(load(changes).out()).contains("0 superseded, 2 unsettled");
    assertThat(stored()).containsExactly("a old STANDARD", "b old STANDARD");

    assertThat(load(changes, "--as-of", Instant.now()).code()).isZero();
    assertThat(stored()).containsExactly("a new STANDARD");
  }

  @Test
  void aListingThatChangedNothingStillOutranksAnOlderOne() throws IOException {
    Path listing = csv("a,5,e," + JANUARY + ",,");
    Path deleted = csv("a,,," + MARCH + ",,true");
    load(listing, "--as-of", JANUARY);
    load(listing, "--as-of", JUNE);

    assertThat(load(deleted, "--as-of", MARCH).err()).contains("as late as " + JUNE);
    assertThat(stored()).containsExactly("a e STANDARD");

    assertThat(load(deleted, "--as-of", JUNE.plusSeconds(1)).code()).isZero();
    assertThat(stored()).isEmpty();
  }

  @Test
  void anOlderInventoryTakesNoClassBack() throws IOException {
    client.put(bucket, PutOp.of("a", 5, "e").modified(JANUARY));
    Instant since = client.migrations().begin(bucket);
    Path older = inventory(since.plusMillis(1), "GLACIER");
    assertThat(load(inventory(since.plusMillis(2), "STANDARD")).code()).isZero();

    assertThat(load(older).code()).isEqualTo(4);
    assertThat(stored()).containsExactly("a e STANDARD");

    assertThat(load(older, "--reclassify").code()).isZero();
    assertThat(stored()).containsExactly("a e GLACIER");
  }

  @Test
  void aListingWithoutTimesKeepsItsObjectFromADeleteInTheSameCommand() throws IOException {
    load(csv("a,5,e," + JANUARY + ",,"));

    Cli.Run run = load(csv("a,5,e,,,"), csv("a,,," + JUNE + ",,true"), "--as-of", MARCH);

    assertThat(stored()).containsExactly("a e STANDARD");
    assertThat(run.code()).isEqualTo(4);
  }

  @Test
  void anObjectUnderTheListingMarksKeyStopsNoImport() throws IOException {
    client.put(bucket, PutOp.of(ListingMark.KEY, 1, "e"));

    assertThat(load(inventory(JUNE, "STANDARD")).code()).isZero();
    Path marker = jsonl("{'key':'\\u0000listed\\u0000','isDeleteMarker':true,'modifiedMs':5}");
    assertThat(load(marker).err()).contains("reserved");

    assertThat(stored()).hasSize(2);
  }

  @Test
  void aRepeatedImportLeavesCountBlobsOff() throws IOException {
    Path file =
        jsonl("{'bucket':'" + bucket + "-c','createdMs':1,'bucketConfig':{'countBlobs':true}}");
    cli.ok("import", file, "--state-dir", dir);
    client.updateBucket(bucket + "-c", BucketUpdate.of().countBlobs(false));

    Cli.Run run = cli.run("import", file, "--state-dir", dir);

    assertThat(client.describeBucket(bucket + "-c").value().countsBlobs()).isFalse();
    assertThat(run.code()).isNotZero();
    assertThat(run.err()).contains("update-bucket");
    cli.ok("update-bucket", bucket + "-c", "--count-blobs");
    cli.ok("import", file, "--state-dir", dir);
  }

  @Test
  void aListingOfOtherKeysInTheSameCommandHoldsNothingUp() throws IOException {
    load(csv("b,5,e," + JANUARY + ",,"));

    Cli.Run run = load(inventory(JUNE, "STANDARD"), csv("b,,," + MARCH + ",,true"));

    assertThat(run.code()).isZero();
    assertThat(stored()).containsExactly("a e STANDARD");
  }

  @Test
  void theTimeOfAnImportOutdatesNoRow() throws IOException {
    load(csv("a,5,old,,,"));

    assertThat(load(csv("a,5,new," + JUNE + ",,")).out()).contains("0 superseded, 1 unsettled");
  }

  @Test
  void aLaterFileThatListsTheStoredObjectKeepsIt() throws IOException {
    Path listing = csv("a,5,e," + JANUARY + ",,");
    Path deletes = csv("a,,," + MARCH + ",,true");
    load(listing);

    assertThat(load(deletes, listing).code()).isEqualTo(4);
    assertThat(load(listing, deletes, "--as-of", JUNE).code()).isEqualTo(4);
    assertThat(stored()).containsExactly("a e STANDARD");
    assertThat(load(listing, deletes, "--as-of", JANUARY).code()).as("oldest first").isZero();
    assertThat(stored()).isEmpty();
  }

  @Test
  void anExportNamesItsHistory() throws IOException {
    cli.ok("export", dir.resolve("all.jsonl"));

    assertThat(dir.resolve("all.jsonl"))
        .content()
        .contains("\"historyId\":\"%016x\"".formatted(client.historyId()));
  }

  @Test
  void theClustersOwnExportDoesNotBringBackADeletedBucket() throws IOException {
    String cluster = client.clusterId();
    long history = client.historyId();
    Path empty = exportOf(cluster, history, client.readIndex(), "{'createdMs':5}");
    Path full = exportOf(cluster, history, client.readIndex(), row("a", "e", MARCH));
    client.deleteBucket(bucket);

    for (Path file : List.of(empty, full)) {
      Cli.Run run = load(file);

      assertThat(client.statBucket(bucket)).isEmpty();
      assertThat(run.code()).isEqualTo(4);
      assertThat(run.out()).contains("1 unsettled");
      assertThat(run.err()).contains(":2: not imported: the bucket may have been removed");
    }
    assertThat(load(empty, "--revive", "--as-of", client.migrations().begin(bucket)).code())
        .isZero();
    assertThat(client.statBucket(bucket)).isPresent();
    assertThat(load(empty).code()).as("the bucket is there again").isZero();

    client.deleteBucket(bucket);
    client.migrations().begin(bucket);
    Path undo = exportOf(cluster, history, client.readIndex(), row("a", "e", MARCH));
    assertThat(load(undo).code()).isZero();
    assertThat(stored()).containsExactly("a e STANDARD");
  }

  @Test
  void aRowThatCannotBeParsedCountsTowardsTheLimitOfBadRows() throws IOException {
    Path file = csv("a,1,e,,,", "b,x,e,,,");

    Cli.Run run = load(file, "--max-bad-rows", 0);

    assertThat(run.code()).isEqualTo(2);
    assertThat(run.err()).contains("size 'x'", "Stopped at bad row number 1");
    assertThat(stored()).isEmpty();
    assertThat(load(file, "--max-bad-rows", 1).out()).contains("Imported 1 objects", "1 bad");
  }

  @Test
  void aFileFromElsewhereDoesNotBringBackADeletedKey() throws IOException {
    client.put(bucket, PutOp.of("a", 5, "e").modified(JANUARY));
    Path file = csv("a,5,e," + JANUARY + ",,");
    client.delete(bucket, "a");

    assertThat(load(file).code()).isEqualTo(4);

    assertThat(stored()).isEmpty();
  }

  private Path export(String clusterId, String... keys) throws IOException {
    String[] rows = Stream.of(keys).map(key -> row(key, "e", MARCH)).toArray(String[]::new);
    return exportOf(clusterId, 0, client.readIndex(), rows);
  }

  /** Names no history if its id is 0. */
  private Path exportOf(String clusterId, long historyId, long index, String... rows)
      throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add(
        "{'format':'quarry-meta-export','version':1,'clusterId':'%s',%s'index':%d,'lastMigration':'%x'}"
            .formatted(
                clusterId,
                historyId == 0 ? "" : "'historyId':'%016x',".formatted(historyId),
                index,
                client.migrations().tracking(bucket).getVersion()));
    lines.addAll(List.of(rows));
    lines.add("{'end':'quarry-meta-export','rows':" + rows.length + "}");
    return jsonl(lines.toArray(String[]::new));
  }

  private static String row(String key, String etag, Instant modified) {
    return "{'key':'%s','size':5,'etag':'%s','modifiedMs':%d}"
        .formatted(key, etag, modified.toEpochMilli());
  }

  private Path jsonl(String... rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(dir, "all", ".jsonl"), String.join("\n", rows).replace('\'', '"'));
  }

  private Path inventory(Instant begun, String storageClass) throws IOException {
    Path folder = Files.createDirectory(dir.resolve(storageClass));
    Files.writeString(
        folder.resolve("data.csv"), bucket + ",a,5,e," + JANUARY + "," + storageClass + "\n");
    return Files.writeString(
        folder.resolve("manifest.json"),
        """
        {"creationTimestamp":"%d","fileFormat":"CSV","files":[{"key":"data.csv"}],
         "fileSchema":"Bucket, Key, Size, ETag, LastModifiedDate, StorageClass"}
        """
            .formatted(begun.toEpochMilli()));
  }

  private Path csv(String... rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(dir, "keys", ".csv"), HEADER + String.join("\n", rows));
  }

  private Cli.Run load(Object... arguments) {
    List<Object> words = new ArrayList<>(List.of("import", "--bucket", bucket, "--state-dir", dir));
    words.addAll(List.of(arguments));
    return cli.run(words.toArray());
  }

  private Cli.Run overwrite(Path file) {
    return load(file, "--overwrite", "--as-of", client.migrations().begin(bucket));
  }

  private String compare(Path file) {
    return cli.run("compare", file, "--bucket", bucket, "--as-of", Instant.now()).err();
  }

  private List<String> stored() {
    return client
        .listAll(ListQuery.of(bucket))
        .objects()
        .map(object -> object.key() + " " + object.etag() + " " + object.storageClass())
        .toList();
  }
}
