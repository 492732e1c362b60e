package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.launcher.Commands;

/** What an import needs of its heap, and how a command ends that has too little. */
@Tag("slow")
class CommandHeapTest {
  private static final int KILLED = 137;

  @TempDir private Path dir;

  @Test
  void rowsWithManyMetadataEntriesNeedLittleHeap() throws Exception {
    String metadata =
        IntStream.range(0, 250).mapToObj("\"t%d\":\"\""::formatted).collect(joining(","));
    try (Writer file = Files.newBufferedWriter(dir.resolve("k.jsonl"))) {
      for (int i = 0; i < 20_000; i++) {
        file.write("{\"key\":\"k%d\",\"size\":1,\"userMetadata\":{%s}}\n".formatted(i, metadata));
      }
    }

    assertThat(check("ledgerview", "-Xmx384m", "k.jsonl")).as(this::errors).isZero();
    assertThat(dir.resolve("out")).content().contains("Would import 20,000 objects");
  }

  @ParameterizedTest
  @ValueSource(strings = {"command", "ledgerview", "load"})
  void anExhaustedHeapGivesNoCodeThatSaysWhatHappened(String profile) throws Exception {
    // A manifest is read whole to check it, so the heap ends at one stroke.
    Files.write(dir.resolve("manifest.json"), new byte[40 << 20]);
    Files.writeString(dir.resolve("manifest.checksum"), "0");

    assertThat(check(profile, "-Xmx32m", "manifest.json")).as(this::errors).isEqualTo(KILLED);
    assertThat(errors()).contains("OutOfMemoryError");
    assertThat(dir.resolve("out")).isEmptyFile();
  }

  private int check(String profile, String heap, String file)
      throws IOException, InterruptedException {
    List<String> command =
        Commands.build(null, profile, List.of(heap), "import", file, "--bucket=logs", "--dry-run");
    Process process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectOutput(dir.resolve("out").toFile())
            .redirectError(dir.resolve("err").toFile())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(2))).as("it ended").isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly();
    }
  }

  private String errors() {
    return contentOf(dir.resolve("err").toFile());
  }
}
