package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.INDEX;
import static quarry.meta.gateway.ScriptedNode.request;

import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import software.amazon.awssdk.core.sync.RequestBody;

/** Writes whose If-Match is not one strong etag. The leader judges the whole condition. */
class S3IfMatchTest extends S3Fixture {
  private static final Request DELETE_IF_EXISTS =
      request("write {object_model:true bucket:'logs' delete {key:'k' if_exists:true}}");
  private static final Request DELETE_IF_A_OR_B =
      request(
          "write {object_model:true bucket:'logs' delete {key:'k' if_exists:true} test {etag_in"
              + " {etags:['a','b']}}}");

  private void delete(String ifMatch) {
    s3.deleteObject(r -> r.bucket(BUCKET).key("k").ifMatch(ifMatch));
  }

  @Test
  void aStarRequiresThatTheKeyExists() {
    node.refuse(ErrorCode.NO_SUCH_KEY);
    assertError(() -> delete("*"), 404, "NoSuchKey");
    assertThat(node.requests).containsExactly(DELETE_IF_EXISTS);
  }

  @Test
  void aListNamesEachStrongEtag() {
    node.refuse(ErrorCode.PRECONDITION_FAILED);
    assertError(() -> delete("\"a\", W/\"c\", \"b\""), 412, "PreconditionFailed");
    assertThat(node.requests).containsExactly(DELETE_IF_A_OR_B);
  }

  @Test
  void aPutHasTheSameConditions() {
    node.script(_ -> Replies.ok(INDEX));
    s3.putObject(r -> r.bucket(BUCKET).key("k").ifMatch("\"a\", \"b\""), RequestBody.empty());
    assertThat(node.requests).hasSize(1);
    assertThat(node.requests.getFirst().getWrite().getPut().getIfExists()).isTrue();
    assertThat(node.requests.getFirst().getWrite().getTest())
        .isEqualTo(DELETE_IF_A_OR_B.getWrite().getTest());
  }

  @Test
  void aWeakEtagMatchesNothing() {
    node.refuse(ErrorCode.PRECONDITION_FAILED);
    assertError(() -> delete("W/\"a\""), 412, "PreconditionFailed");
    assertThat(node.requests)
        .containsExactly(
            request(
                "write {object_model:true bucket:'logs' delete {key:'k' if_exists:true} test"
                    + " {etag_in {}}}"));
  }
}
