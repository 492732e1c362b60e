package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.CursorTokens;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;

class JsonSessionTest extends JsonFixture {
  /** A repeated answer has its first attempt's index. An era's index of 0 stands for no era. */
  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void aWritesOldAnswerDoesNotTakeTheTokenBack(long eraIndex) {
    long seen = ScriptedNode.INDEX + 10;
    String token =
        CursorTokens.format(
            LogCursor.newBuilder()
                .setHistoryId(1)
                .setIndex(seen)
                .setEra(eraIndex)
                .setEraIndex(eraIndex)
                .build());

    String reply = body(post("delete", "{'bucket':'b','key':'k','session':'" + token + "'}"));

    assertThat(reply).containsPattern("'session':'[^']*:" + seen + "'");
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNRECOGNIZED")
  void everyReplyWithAnIndexCarriesTheSessionOn(ErrorCode outcome) throws IOException {
    for (String operation : List.of("stat", "delete")) {
      node.refuse(outcome);
      JsonNode reply =
          new JsonMapper()
              .readTree(post(operation, "{'bucket':'b','key':'k','session':''}").body());
      String token = reply.required("session").asText();
      post("stat", "{'bucket':'b','key':'k','session':'" + token + "'}");
      assertThat(node.requests.getLast().getMinIndex()).isEqualTo(ScriptedNode.INDEX);
    }
  }

  @Test
  void aCallerWithNoSessionGetsNoToken() {
    node.refuse(ErrorCode.NO_SUCH_KEY);
    assertThat(post("stat", "{'bucket':'b','key':'k'}").body())
        .contains("index")
        .doesNotContain("session");
  }
}
