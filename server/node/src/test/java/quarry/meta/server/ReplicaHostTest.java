package quarry.meta.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.store.StoreException;

class ReplicaHostTest {
  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoreThatFailsWhileTheNodeStopsIsSetAsideOnlyIfItIsDamaged(boolean damaged)
      throws IOException {
    NodeConfig config =
        NodeConfig.read(
            Files.writeString(
                temp.resolve("node.json"),
                """
                {"version": 1, "id": "l1", "role": "listener", "clusterId": "c1", "dataDir": "%s",
                 "listen": "127.0.0.1:7000", "advertise": "127.0.0.1:7000",
                 "voters": [{"id": "voter-1", "address": "127.0.0.1:7003"}]}
                """
                    .formatted(temp.resolve("data"))));

    try (OpenParts parts = new OpenParts()) {
      ReplicaHost host = wire(config, parts);
      parts.keep(() -> host.fail(new StoreException("a read failed", damaged, null)));
    }
    try (OpenParts parts = new OpenParts()) {
      assertThat(wire(config, parts).failure()).isNotDone();
    }

    assertThat(Files.exists(temp.resolve("data/damaged/state"))).isEqualTo(damaged);
  }

  /** It is never started, so it neither listens nor dials. */
  private static ReplicaHost wire(NodeConfig config, OpenParts parts) throws IOException {
    return new ReplicaHost(
        config, null, parts.keep(new AccessChoice().open(config)), Vouching.NONE, parts);
  }
}
