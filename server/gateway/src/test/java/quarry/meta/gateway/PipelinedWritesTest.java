package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;

class PipelinedWritesTest extends JsonFixture {
  private static final String BODY = "{\"bucket\":\"logs\",\"key\":\"k\"}";

  @Test
  void aWaitBehindPromptAnswersIsNoPartOfAWritesTime() throws IOException {
    node.script(
        _ -> {
          try {
            Thread.sleep(Limits.HTTP_WRITE_TIME.dividedBy(50));
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
          return Replies.ok(1);
        });

    ScriptedNode.raw(endpoint, delete("keep-alive").repeat(54) + delete("close"));

    assertThat(node.ageNanos).hasSize(55);
    assertThat(node.ageNanos.getLast()).isLessThan(Limits.HTTP_WRITE_TIME.toNanos());
  }

  private static String delete(String connection) {
    return """
    POST /v1/delete HTTP/1.1\r
    Host: localhost\r
    Connection: %s\r
    Content-Type: application/json\r
    Content-Length: %d\r
    \r
    %s\
    """
        .formatted(connection, BODY.length(), BODY);
  }
}
