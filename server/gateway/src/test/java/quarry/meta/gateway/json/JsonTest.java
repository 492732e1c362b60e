package quarry.meta.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void noNameIsKeptFromOneBodyToTheNext() {
    byte[] body = "{\"made up by a caller\":1}".getBytes(UTF_8);
    String first = Json.parse(body).fieldNames().next();

    assertThat(Json.parse(body).fieldNames().next()).isEqualTo(first).isNotSameAs(first);
  }
}
