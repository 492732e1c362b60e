package quarry.meta.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStartTest {
  @TempDir Path temp;

  /** Opens a node's credentials in a JVM of its own. */
  static final class Opening {
    private Opening() {}

    public static void main(String[] folder) throws IOException {
      System.out.println("hosts: " + new NodeSecurity(Path.of(folder[0])).hosts());
    }
  }

  /** Checking the signatures of its jars was a fifth of a listener's start. */
  @Test
  void aNodeOpensItsCredentialsWithoutBouncyCastle() throws Exception {
    Path folder =
        Authority.create(temp.resolve("ours"), "c1")
            .add("voter-1", Role.VOTER, List.of("a.b"), Duration.ofDays(1));
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-verbose:class",
                "-cp",
                System.getProperty("java.class.path"),
                Opening.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    List<String> lines = jvm.inputReader().lines().toList();

    assertThat(jvm.waitFor()).isZero();
    assertThat(lines).anyMatch(line -> line.contains("a.b]"));
    assertThat(lines.stream().filter(line -> line.contains("org.bouncycastle"))).isEmpty();
  }
}
