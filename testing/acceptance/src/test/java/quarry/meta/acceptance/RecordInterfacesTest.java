package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.CheckOp;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ErrorCode;

/** Attributes, checks, batches across buckets and a rename's options, on each interface. */
@ExtendWith(SharedCluster.Extension.class)
class RecordInterfacesTest {
  private static final String OLD = "'size':1,'etag':'e','modifiedMs':1000,'location':'YQ=='";

  @TempDir Path dir;
  private final String bucket;
  private final String other;
  private final JsonCaller json;
  private final JsonCaller otherJson;
  private final Cli cli;
  private final QuarryClient client;

  RecordInterfacesTest(SharedCluster cluster) {
    bucket = cluster.newBucket();
    other = cluster.newBucket();
    json = new JsonCaller(cluster.describe().listeners().getFirst(), bucket);
    otherJson = new JsonCaller(json.node(), other);
    cli = new Cli(cluster.dir());
    client = cluster.client();
  }

  @Test
  void aPatchChangesOnlyTheAttributesAndTheVersion() throws Exception {
    long start = json.ok("put", "'key':'k','attributes':'b2xk'," + OLD).get("index").asLong();
    ObjectNode before = stat("k");

    JsonNode patched = json.ok("patch", "'key':'k','attributes':'bmV3'");

    ObjectNode after =
        before.deepCopy().put("attributes", "bmV3").set("version", patched.get("version"));
    assertThat(stat("k")).isEqualTo(after).isNotEqualTo(before);
    assertThat(json.ok("list", "'fullRecords':true").at("/objects/0")).isEqualTo(after);
    assertThat(json.ok("list", "").at("/objects/0").has("attributes")).isFalse();
    assertThat(json.ok("changes", "'trustIndex':true,'afterIndex':" + start).findValue("after"))
        .isEqualTo(after);
    assertThat(
            cli.ok("watch", bucket, "--after", start, "--trust-index", "--limit", 1, "--json")
                .json()
                .get("after"))
        .isEqualTo(after);

    assertThat(json.outcome("patch", "'key':'k'")).isEqualTo("400 InvalidArgument");
    assertThat(json.outcome("patch", "'key':'none','attributes':''")).isEqualTo("404 NoSuchKey");
    json.ok("patch", "'key':'k','attributes':''");
    assertThat(stat("k").has("attributes")).isFalse();
  }

  @Test
  void aBatchSpansBucketsOrDoesNothing() throws Exception {
    json.ok("put", "'key':'k'," + OLD);
    String ops =
        "'ops':[{'op':'delete','key':'k'},{'op':'put','bucket':'%1$s','key':'k',%2$s},{'op':'check','bucket':'%1$s','key':'lock','ifExists':true}]"
            .formatted(other, "'size':1,'etag':'e'");

    assertThat(json.outcome("batch", ops)).isEqualTo("404 NoSuchKey");
    JsonNode lock = otherJson.ok("put", "'key':'lock'," + OLD);
    otherJson.ok("update-bucket", "'quotaObjects':1");
    assertThat(json.outcome("batch", ops)).isEqualTo("403 QuotaExceeded");
    otherJson.ok("update-bucket", "'quotaObjects':2");
    JsonNode done = json.ok("batch", ops + ",'returnPrevious':true");

    assertThat(done.get("previous").valueStream().map(JsonNode::isNull))
        .containsExactly(false, true, true);
    assertThat(json.ok("list", "").get("objects")).isEmpty();
    assertThat(otherJson.ok("list", "").findValues("version"))
        .containsExactly(done.get("version"), lock.get("version"));
  }

  @Test
  void theCommandsDoTheSame() throws Exception {
    Path tags = Files.write(dir.resolve("tags"), new byte[4096]);
    json.ok("put", "'key':'a'," + OLD);
    assertThat(cli.run("put", bucket + "/b", "--size", 2, "--etag", "f", "--if-exists").code())
        .isEqualTo(3);
    assertThat(cli.run("rm", bucket + "/b", "--if-exists").code()).isEqualTo(3);
    cli.ok("put", bucket + "/b", "--size", 2, "--etag", "f", "--attributes", tags);
    assertThat(cli.ok("stat", bucket + "/b").out()).containsPattern("attributes +4096 bytes");
    cli.ok("patch", bucket + "/a", "--attributes", tags, "--if-match", "e");

    assertThat(cli.run("mv", bucket + "/a", bucket + "/b", "--if-target-match", "x").code())
        .isEqualTo(4);
    cli.ok("mv", bucket + "/a", bucket + "/b", "--if-target-match", "f", "--keep-modified");

    assertThat(cli.ok("stat", bucket + "/b", "--json").json().get("object")).isEqualTo(stat("b"));
    assertThat(stat("b").get("modifiedMs").asLong()).isEqualTo(1000);
    assertThat(stat("b").get("attributes").binaryValue()).hasSize(4096);
    assertThat(batch("[{'op':'delete','key':'b','ifMtach':'x'}]").err()).contains("ops[0].ifMtach");
    assertThat(batch("[{'op':'delete','key':'b'},{'op':'check','key':'a','ifExists':true}]").code())
        .isEqualTo(3);
    assertThat(
            batch(
                    "[{'op':'rename','key':'b','to':'c'},{'op':'put','bucket':'%s','key':'k',%s}]"
                        .formatted(other, "'size':1,'etag':'e'"))
                .code())
        .isZero();
    assertThat(stat("c").get("modifiedMs").asLong()).isGreaterThan(1000);
    otherJson.ok("stat", "'key':'k'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv", "cp"})
  void aTargetIsReplacedOnlyAtTheGivenVersion(String command) {
    long source = client.put(bucket, PutOp.of("a", 1, "source")).version();
    long outdated = client.put(bucket, PutOp.of("b", 2, "target")).version();
    long current = client.put(bucket, PutOp.of("b", 2, "target")).version();
    String from = bucket + "/a";

    for (long wrong : List.of(source, outdated)) {
      assertThat(cli.run(command, from, bucket + "/b", "--if-target-version", wrong).code())
          .isEqualTo(4);
    }
    assertThat(cli.run(command, from, bucket + "/b", "--if-target-version", 0).code()).isNotZero();
    assertThat(cli.run(command, from, bucket + "/c", "--if-target-version", current).code())
        .isEqualTo(4);
    assertThat(client.list(ListQuery.of(bucket)).objects())
        .extracting(ObjectInfo::version)
        .containsExactly(source, current);

    cli.ok(command, from, bucket + "/b", "--if-target-version", current);
    assertThat(client.stat(bucket, "b").object().map(ObjectInfo::etag)).contains("source");
  }

  @Test
  void aJavaBatchHappensOnlyIfItsCheckHolds() {
    long outdated = client.put(bucket, PutOp.of("lock", 1, "e")).version();
    long current = client.put(bucket, PutOp.of("lock", 1, "e")).version();
    CheckOp lock = CheckOp.exists("lock");
    CheckOp missing = CheckOp.exists("none");

    assertStopsBatch(
        ErrorCode.NO_SUCH_KEY,
        missing,
        missing.ifMatch("e"),
        missing.ifVersion(current),
        lock.in(other));
    assertStopsBatch(
        ErrorCode.PRECONDITION_FAILED,
        lock.ifMatch("x"),
        lock.ifMatch(""),
        lock.ifVersion(0),
        lock.ifMatch("e").ifVersion(outdated),
        lock.ifMatch("x").ifVersion(current));

    for (CheckOp holds : List.of(lock, lock.ifMatch("e"), lock.ifVersion(current))) {
      long written = client.batch(bucket, List.of(holds, PutOp.of("out", 1, "e"))).version();
      assertThat(client.list(ListQuery.of(bucket)).objects())
          .extracting(ObjectInfo::version)
          .containsExactly(current, written);
    }
  }

  @Test
  void anEscapedGlobMatchesOnlyItsOwnText() {
    List<String> keys =
        List.of(
            "a", "b", "*", "**", "?", "[a]", "[!a]", "{a,b}", "a,b", "}", "\\", "\\a", "a/*", "a/b",
            "😀?", "😀a");
    client.batch(bucket, keys.stream().map(key -> PutOp.of(key, 1, "e")).toList());

    for (String key : keys) {
      String escaped = ListQuery.escapeGlob(key);
      for (String glob : List.of(escaped, "{none," + escaped + "}")) {
        assertThat(client.listAll(ListQuery.of(bucket).glob(glob)).objects().map(ObjectInfo::key))
            .as(glob)
            .containsExactly(key);
      }
    }
  }

  private void assertStopsBatch(ErrorCode code, Op... checks) {
    for (Op check : checks) {
      assertThatThrownBy(() -> client.batch(bucket, List.of(PutOp.of("out", 1, "e"), check)))
          .isInstanceOfSatisfying(QuarryException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
    assertThat(client.stat(bucket, "out").exists()).isFalse();
  }

  private Cli.Run batch(String ops) throws IOException {
    return cli.run("batch", bucket, Files.writeString(dir.resolve("ops"), ops.replace('\'', '"')));
  }

  private ObjectNode stat(String key) throws Exception {
    return (ObjectNode) json.ok("stat", "'key':'" + key + "'").get("object");
  }
}
