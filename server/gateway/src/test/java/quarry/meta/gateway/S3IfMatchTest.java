package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.INDEX;
import static quarry.meta.gateway.ScriptedNode.request;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Writes whose If-Match is not one strong etag, while another writer changes the object. */
class S3IfMatchTest extends S3Fixture {
  private static final Request STAT = request("stat {bucket:'logs' key:'k'}");
  private static final Request DELETE_IF_EXISTS =
      request("write {bucket:'logs' delete {key:'k' if_exists:true}}");
  private static final Request DELETE_IF_A_OR_B =
      request(
          "write {bucket:'logs' delete {key:'k' if_exists:true} test {etag_in {etags:['a','b']}}}");

  /**
   * The object takes the next of these etags just after each stat, until it has the last. The
   * cluster is below format level 3.
   */
  private void changesThrough(String... etags) {
    Queue<String> left = new ArrayDeque<>(List.of(etags));
    node.script(
        request -> {
          if (request.hasStat()) {
            String etag = left.size() > 1 ? left.remove() : left.element();
            return Replies.ok(INDEX, ObjectRecord.newBuilder().setEtag(etag).build());
          }
          if (request.getWrite().getDelete().getIfExists()
              || request.getWrite().getPut().getIfExists()) {
            return Replies.error(ErrorCode.UPGRADE_REQUIRED, "");
          }
          String required =
              request.getWrite().hasPut()
                  ? request.getWrite().getPut().getIfMatch()
                  : request.getWrite().getDelete().getIfMatch();
          return required.equals(left.element())
              ? Replies.ok(INDEX)
              : Replies.error(ErrorCode.PRECONDITION_FAILED, "");
        });
  }

  private void delete(String ifMatch) {
    s3.deleteObject(r -> r.bucket(BUCKET).key("k").ifMatch(ifMatch));
  }

  /** With an SDK's id, the leader is asked even if the stat fails: see HiddenRetriesTest. */
  private void assertRefusedWithoutId(SdkHttpMethod method, String ifMatch, int status, String code)
      throws IOException {
    String sent =
        S3Signer.sign(
            method, "127.0.0.1/logs/k", "", S3Signer.Framing.PLAIN, "If-Match:" + ifMatch);
    assertThat(ScriptedNode.raw(endpoint, sent))
        .startsWith("HTTP/1.1 " + status)
        .contains("<Code>" + code + "</Code>");
  }

  private static Request deleteOf(String etag) {
    return request("write {bucket:'logs' delete {key:'k' if_match:'" + etag + "'}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "\"a\", \"b\""})
  void aConditionThatHoldsThroughoutSurvivesARace(String ifMatch) {
    changesThrough("a", "b");
    delete(ifMatch);
    assertThat(node.requests)
        .hasSize(5)
        .startsWith(ifMatch.equals("*") ? DELETE_IF_EXISTS : DELETE_IF_A_OR_B)
        .endsWith(STAT, deleteOf("a"), STAT, deleteOf("b"));
    assertThat(node.ageNanos)
        .as("the time that the rounds have used up")
        .hasSize(3)
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(nanos -> nanos > 0);
  }

  @Test
  void aCurrentLeaderJudgesTheWholeList() {
    node.refuse(ErrorCode.PRECONDITION_FAILED);
    assertError(() -> delete("\"a\", W/\"c\", \"b\""), 412, "PreconditionFailed");
    assertThat(node.requests).containsExactly(DELETE_IF_A_OR_B);
  }

  @Test
  void aConditionThatStopsHoldingFails() throws IOException {
    changesThrough("a", "c");
    assertRefusedWithoutId(SdkHttpMethod.DELETE, "\"a\", \"b\"", 412, "PreconditionFailed");
    assertThat(node.requests).containsExactly(DELETE_IF_A_OR_B, STAT, deleteOf("a"), STAT);
  }

  @Test
  void aPutRequiresTheEtagThatWasFound() {
    changesThrough("");
    s3.putObject(r -> r.bucket(BUCKET).key("k").ifMatch("*"), RequestBody.empty());
    assertThat(node.requests).hasSize(3).element(1).isEqualTo(STAT);
    assertThat(node.requests.getFirst().getWrite().getPut().getIfExists()).isTrue();
    assertThat(node.requests.getLast().getWrite().getPut().hasIfMatch()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"W/\"c\"", "\"a\", \"b\""})
  void aPutWhoseConditionFailsWritesNothing(String ifMatch) throws IOException {
    changesThrough("c");
    assertRefusedWithoutId(SdkHttpMethod.PUT, ifMatch, 412, "PreconditionFailed");
    assertThat(node.requests).hasSize(2).endsWith(STAT);
  }

  @Test
  void aWeakEtagOrAMissingObjectWritesNothing() throws IOException {
    changesThrough("a");
    assertError(() -> delete("W/\"a\""), 412, "PreconditionFailed");
    node.refuse(ErrorCode.NO_SUCH_KEY);
    assertRefusedWithoutId(SdkHttpMethod.DELETE, "*", 404, "NoSuchKey");
    assertThat(node.requests)
        .containsExactly(
            request("write {bucket:'logs' delete {key:'k' if_exists:true} test {etag_in {}}}"),
            STAT,
            request("write {bucket:'logs' delete {key:'k' if_version:" + Long.MAX_VALUE + "}}"),
            DELETE_IF_EXISTS);
  }

  @Test
  void anEndlessRaceIsAConflict() {
    changesThrough("a", "b", "c", "d", "e", "f");
    assertError(() -> delete("*"), 409, "ConditionalRequestConflict");
    assertThat(node.requests).hasSize(11);
  }
}
