package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Displaced;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.RenameOp;
import quarry.meta.protocol.wire.ReadTombstones;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Tombstones;

/** What an object store needs from writes, through Java, JSON and the commands. */
@ExtendWith(SharedCluster.Extension.class)
class WritingTest {
  private final SharedCluster cluster;
  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;

  WritingTest(SharedCluster cluster) {
    this.cluster = cluster;
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  void racingWritersAreToldOfEachDisplacedLocationOnce() {
    var writes =
        IntStream.range(0, 400)
            .mapToObj(i -> client.async().writeReturningPrevious(bucket, located("k", "blob" + i)))
            .toList();
    List<Displaced> results = writes.stream().map(write -> write.join()).toList();
    Displaced last = client.writeReturningPrevious(bucket, DeleteOp.of("k"));

    assertThat(
            Stream.concat(results.stream(), Stream.of(last))
                .flatMap(each -> each.previous().stream()))
        .extracting(ObjectInfo::location)
        .hasSize(400)
        .doesNotHaveDuplicates();
  }

  @Test
  void aDisplacedRecordThatLacksItsBodyIsPartial() throws Exception {
    for (String key : List.of("java", "json", "command")) {
      client.put(bucket, PutOp.of(key, 3, "e").body(new byte[3]));
    }

    ObjectInfo old =
        client.writeReturningPrevious(bucket, DeleteOp.of("java")).previous().orElseThrow();

    assertThat(old.isPartial()).isTrue();
    assertThat(old.location()).isEmpty();
    assertThatIllegalStateException().isThrownBy(old::body);
    assertThatIllegalArgumentException().isThrownBy(() -> PutOp.of(old.record()));
    JsonNode reply = post("delete", "'key':'json','returnPrevious':true");
    assertThat(reply.at("/previous/bodyOmitted").asBoolean()).isTrue();
    assertThat(cli.ok("rm", bucket + "/command", "--return-previous", "--json").out())
        .contains("bodyOmitted");
  }

  @Test
  void aBatchRenamesAndTellsWhatItDisplaced() {
    client.batch(bucket, List.of(located("tmp", "new"), located("part", "old")));

    Displaced result =
        client.batchReturningPrevious(
            bucket, List.of(RenameOp.of("tmp", "part"), DeleteOp.of("x")));

    assertThat(result.records().get(0).orElseThrow().key()).isEqualTo("part");
    assertThat(result.records().get(0).orElseThrow().location()).isEqualTo(copyFromUtf8("old"));
    assertThat(result.records().get(1)).isEmpty();
    assertThat(client.list(ListQuery.of(bucket).fullRecords()).objects())
        .extracting(ObjectInfo::location)
        .containsExactly(copyFromUtf8("new"));
  }

  @Test
  void aListedRecordCannotLoseItsLocationInSilence() {
    client.put(bucket, located("k", "blob"));
    ObjectInfo listed = client.list(ListQuery.of(bucket)).objects().getFirst();

    assertThatIllegalStateException().isThrownBy(listed::location);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PutOp.of(listed.record().toBuilder().setKey(copyFromUtf8("to")).build()));
    assertThat(cli.ok("ls", bucket, "--json").json().has("location")).isFalse();
  }

  @Test
  void jsonCarriesVersionsContentTypesPreviousRecordsAndMoves() throws Exception {
    JsonNode first =
        post(
            "put",
            "'key':'a','size':1,'etag':'e','location':'AQ==','contentType':'text/csv','returnPrevious':true");
    long version = first.path("version").asLong();
    assertThat(first.has("previous")).isFalse();
    assertThat(post("delete", "'key':'a','ifVersion':" + (version + 1)).path("error").asText())
        .isEqualTo("PreconditionFailed");

    String rename = "{'op':'rename','key':'a','to':'b','ifVersion':" + version + "}";
    JsonNode batch = post("batch", "'returnPrevious':true,'ops':[" + rename + "]");
    assertThat(batch.path("previous").toString()).isEqualTo("[null]");
    assertThat(post("list", "'fullRecords':true").at("/objects/0/location").asText())
        .isEqualTo("AQ==");
    JsonNode previous = post("delete", "'key':'b','returnPrevious':true").path("previous");
    assertThat(previous.path("key").asText()).isEqualTo("b");
    assertThat(previous.path("contentType").asText()).isEqualTo("text/csv");

    long before = batch.path("index").asLong() - 1;
    assertThat(
            call("changes", "{'trustIndex':true,'afterIndex':" + before + "}")
                .findValuesAsText("movedTo"))
        .contains("b");
    assertThat(cli.ok("watch", bucket, "--after", before, "--trust-index", "--limit", 1).out())
        .contains("moved to b");
  }

  @Test
  void aStorageClassIsRefusedUntilAnAdminAddsIt() throws Exception {
    String put = "'key':'k','size':1,'etag':'e','storageClass':'TAPE_7'";
    assertThat(post("put", put).path("error").asText()).isEqualTo("InvalidStorageClass");

    cli.ok("storage-class", "add", "TAPE_7");
    assertThat(cli.ok("storage-class", "list").out().lines()).contains("GLACIER", "TAPE_7");
    assertThat(post("put", put).has("version")).isTrue();

    cli.ok("storage-class", "remove", "TAPE_7");
    assertThat(post("put", put).path("error").asText()).isEqualTo("InvalidStorageClass");
    cli.ok("rm", bucket + "/k");
  }

  @Test
  void resettingTheTimeOfAHealthyClusterChangesNothing() {
    assertThat(cli.ok("reset-time").out()).contains("nothing changed");
  }

  @Test
  void commandsTakeVersionsAndShowWhatTheyDisplaced() {
    long version = client.put(bucket, located("a", "first")).version();
    Object[] put = {
      "put",
      bucket + "/a",
      "--size=1",
      "--etag=e",
      "--content-type=text/csv",
      "--return-previous",
      "--if-version=" + version
    };

    assertThat(cli.ok(put).out()).containsPattern("location +first");
    assertThat(cli.run(put).code()).isNotZero();
    assertThat(cli.run("mv", bucket + "/a", bucket + "/b", "--if-version", version).code())
        .isNotZero();
    assertThat(cli.run("rm", bucket + "/a", "--if-version", version).code()).isNotZero();
    assertThat(cli.ok("mv", bucket + "/a", bucket + "/b", "--return-previous").out())
        .contains("no previous record");
    assertThat(cli.ok("ls", bucket, "--json", "--full-records").json().path("contentType").asText())
        .isEqualTo("text/csv");
    assertThat(
            cli.ok("rm", bucket + "/b", "--return-previous", "--json")
                .json()
                .at("/previous/key")
                .asText())
        .isEqualTo("b");
  }

  @Test
  void rmOfAMissingKeyIsStillAWrite() throws Exception {
    client.migrations().begin(bucket);

    cli.ok("rm", bucket + "/unrecorded");

    ReadTombstones.Builder read =
        ReadTombstones.newBuilder()
            .setBucket(bucket)
            .addKeys(ByteString.copyFromUtf8("unrecorded"));
    Reply reply = client.async().send(Request.newBuilder().setReadTombstones(read).build()).join();
    assertThat(Tombstones.parseFrom(reply.getBody()).getTombstonesList())
        .singleElement()
        .matches(tombstone -> tombstone.getVersion() > 0);
  }

  @Test
  void aCommandOnAnEmptyFolderIsStillOrderedAfterEarlierWrites() {
    String none = bucket + "/none/";
    String to = bucket + "/to/";
    for (Object[] command :
        new Object[][] {
          {"rm", "-r", none, "--json"},
          {"mv", "-r", none, to, "--json"},
          {"cp", "-r", none, to, "--json"}
        }) {
      long before = client.put(bucket, located("other", "blob")).index();

      assertThat(cli.ok(command).json().path("index").asLong()).isGreaterThan(before);
    }
    assertThat(keys()).containsExactly("other");
  }

  @Test
  void rmSaysWhenNothingWasRemoved() {
    client.put(bucket, located("dir/a", "blob"));

    assertThat(cli.ok("rm", bucket + "/dir/").out())
        .doesNotContain("Removed")
        .contains("--recursive");
    assertThat(cli.ok("rm", bucket + "/none", "--json").json().path("removed").asBoolean(true))
        .isFalse();
    assertThat(cli.ok("rm", "-r", bucket + "/none/").out()).doesNotContain("Removed");
    assertThat(keys()).containsExactly("dir/a");
  }

  @Test
  void mvAndRmTakeAFolderOfSeveralBatchesAndLeaveItsNeighbours() {
    for (int part = 0; part < 3; part++) {
      String folder = "in/" + part + "/";
      client.batch(
          bucket, IntStream.range(0, 700).mapToObj(i -> located(folder + i, "at" + i)).toList());
    }
    client.batch(
        bucket, List.of(located("in", "x"), located("inner/a", "x"), located("outer", "x")));

    Cli.Run moved = cli.ok("mv", "--recursive", bucket + "/in", bucket + "/out/");
    assertThat(moved.out()).contains("Moved 2,100 objects", "atomic by batch");
    assertThat(client.stat(bucket, "out/2/699").object().orElseThrow().location())
        .isEqualTo(copyFromUtf8("at699"));

    assertThat(cli.ok("rm", "-r", bucket + "/out", "--json").json().path("objects").asInt())
        .isEqualTo(2100);
    assertThat(keys()).containsExactly("in", "inner/a", "outer");
  }

  @Test
  void mvSplitsABatchThatIsTooHeavy() {
    String folder = "in/" + "f".repeat(1000) + "/";
    ByteString body = ByteString.copyFrom(new byte[4096]);
    ByteString location = ByteString.copyFrom(new byte[1024]);
    client.batch(
        bucket,
        IntStream.range(0, 1000)
            .mapToObj(i -> PutOp.of(folder + i, 4096, "e").body(body).location(location))
            .map(put -> put.metadata("note", "n".repeat(2000)))
            .toList());

    assertThat(cli.ok("mv", "-r", bucket + "/in/", bucket + "/to/").out())
        .contains("Moved 1,000 objects");
    assertThat(keys()).hasSize(1000).allMatch(key -> key.startsWith("to/"));
    assertThat(cli.ok("rm", "-r", bucket + "/to/").out()).contains("Removed 1,000 objects");
  }

  @Test
  void mvRefusesFoldersThatWouldBeMovedTwice() {
    client.batch(bucket, List.of(located("a/b/b/x", "1"), located("a/b/x", "2")));

    assertThat(cli.run("mv", "-r", bucket + "/a/", bucket + "/a/c/").code()).isNotZero();
    assertThat(cli.run("mv", "-r", bucket + "/a/b/", bucket + "/a/").code()).isNotZero();
    assertThat(keys()).containsExactly("a/b/b/x", "a/b/x");
    cli.ok("mv", "-r", bucket + "/a/", bucket);
    assertThat(keys()).containsExactly("b/b/x", "b/x");
  }

  private List<String> keys() {
    return client.list(ListQuery.of(bucket)).objects().stream().map(ObjectInfo::key).toList();
  }

  private static PutOp located(String key, String location) {
    return PutOp.of(key, 1, "e").location(copyFromUtf8(location));
  }

  private JsonNode post(String operation, String fields) throws Exception {
    return call(operation, "{'bucket':'" + bucket + "'," + fields + "}");
  }

  /** Goes to a listener, and takes single quotes for double ones. */
  private JsonNode call(String operation, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(cluster.describe().nodes().getLast().http() + "/v1/" + operation))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return new JsonMapper()
          .readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }
}
