package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.Extension.class)
class NativeLibrariesTest {
  /** A library that a process copies out of its jar stays behind when that process is killed. */
  @Test
  void processesLoadTheLibrariesThatTheBuildUnpacked(SharedCluster cluster) throws IOException {
    cluster.newBucket();
    Set<Path> loaded = new HashSet<>();
    for (long pid : cluster.describe().pids().values()) {
      Files.readAllLines(Path.of("/proc/" + pid + "/maps")).stream()
          .filter(
              line ->
                  line.matches(".*(librocksdbjni|liblz4-java|libsqlitejdbc|libnetty_transport).*"))
          .forEach(line -> loaded.add(Path.of(line.substring(line.indexOf('/')))));
    }

    Path unpacked = Path.of("../../cli/target/lib/native").toRealPath();
    assertThat(loaded).hasSize(4).allMatch(library -> library.startsWith(unpacked));
  }

  /** Without epoll, a link to another node has no time-out for unacknowledged data. */
  @ParameterizedTest
  @ValueSource(strings = {"x86_64", "aarch_64"})
  void epollIsThereForEachProcessor(String processor) {
    String library = "/META-INF/native/libnetty_transport_native_epoll_" + processor + ".so";
    assertThat(getClass().getResource(library)).isNotNull();
  }
}
