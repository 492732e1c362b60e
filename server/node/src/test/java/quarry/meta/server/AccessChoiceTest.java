package quarry.meta.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.security.AdoptedKeys;
import quarry.meta.security.Authority;
import quarry.meta.security.Role;

class AccessChoiceTest {
  @Test
  void aBadFileStopsAStartButNotTheReopeningOfTheDataFolder(@TempDir Path temp) throws IOException {
    Path folder =
        Authority.create(temp, "c1").add("voter-1", Role.VOTER, List.of(), Duration.ofDays(1));
    Path file =
        Files.writeString(
            folder.resolve("node.json"),
            """
            {"version": 1, "id": "voter-1", "role": "voter", "clusterId": "c1", "dataDir": "data",
             "listen": "127.0.0.1:7000", "advertise": "127.0.0.1:7000", "credentials": ".",
             "voters": [{"id": "voter-1", "address": "127.0.0.1:7000"}]}
            """);
    NodeConfig config = NodeConfig.read(file);
    AccessChoice running = new AccessChoice();
    running.open(config).close();

    Files.writeString(folder.resolve(AdoptedKeys.FILE), "cut sh");

    assertThatCode(() -> running.open(config).close()).doesNotThrowAnyException();
    assertThatThrownBy(() -> new AccessChoice().open(config)).hasMessageContaining("not a whole");
  }
}
