package quarry.meta.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  @TempDir private Path dir;

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0:7000, one.test:7000",
    "[::]:7000, one.test:7000",
    "10.0.0.1:7000, 10.0.0.1:7000"
  })
  void aVoterNeverAdvertisesEveryInterface(String listen, String expected) throws IOException {
    assertThat(read("voter-1", listen).advertise()).isEqualTo(expected);
  }

  @Test
  void aNodeThatHasNoOtherAddressIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> read("voter-4", "0.0.0.0:7000"))
        .withMessageContaining("set \"advertise\"");
  }

  private NodeConfig read(String id, String listen) throws IOException {
    String json =
        """
        {"version": 1, "id": "%s", "role": "voter", "clusterId": "c", "dataDir": "data",
         "credentials": ".", "listen": "%s",
         "voters": [{"id": "voter-1", "address": "one.test:7000"}]}
        """
            .formatted(id, listen);
    return NodeConfig.read(Files.writeString(dir.resolve("node.json"), json));
  }
}
