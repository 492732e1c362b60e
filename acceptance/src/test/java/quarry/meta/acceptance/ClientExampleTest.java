package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.Extension.class)
class ClientExampleTest {
  private static final Pattern CLIENTS_OWN =
      Pattern.compile(
          ".*/((quarry-meta-)?(client|protocol)[/-].*|(netty|protobuf-java|jspecify)[^/]*)");

  @Test
  void documentedExampleRunsAsJava17WithTheClientAlone(SharedCluster cluster, @TempDir Path dir)
      throws Exception {
    String page = Files.readString(Path.of("../docs/client.md"));
    Path source = Files.writeString(dir.resolve("Example.java"), page.split("```(java)?\n", -1)[2]);
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(":"))
            .filter(CLIENTS_OWN.asMatchPredicate())
            .collect(Collectors.joining(":"));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String seed = cluster.describe().addresses().getLast();
    Path errors = dir.resolve("errors");
    Process example =
        new ProcessBuilder(java, "-cp", classPath, "--source", "17", source.toString(), seed)
            .redirectError(errors.toFile())
            .start();

    String printed = new String(example.getInputStream().readAllBytes(), UTF_8);
    assertThat(example.waitFor()).as(Files.readString(errors)).isZero();
    assertThat(printed).isEqualTo("out/_SUCCESS 0\nout/part-0 1024\nfalse\n");
  }
}
