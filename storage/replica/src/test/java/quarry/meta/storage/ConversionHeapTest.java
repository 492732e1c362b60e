package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.storage.convert.Conversion;
import quarry.meta.storage.convert.ConversionBudget;

/** No listener's request for a copy may exhaust a voter's heap. */
class ConversionHeapTest {
  @TempDir Path temp;

  /** Each key has 400 folders to itself, so a small store makes as many hashes as a large one. */
  @Test
  @Tag("slow")
  void aVoterWithManyCoresAndLittleHeapConverts() throws Exception {
    TestReplica.create(temp.resolve("voter"), 60_000, "/a".repeat(400)).close();
    Path log = temp.resolve("log");
    Process voter =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx40m",
                "-XX:ActiveProcessorCount=8",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                ConvertingVoter.class.getName(),
                temp.resolve("voter").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(voter.waitFor()).as(Files.readString(log)).isZero();
    } finally {
      voter.destroyForcibly();
    }
  }

  @Test
  void aVoterDoesNotOpenRunsWhoseRootsExceedItsBudget() throws IOException {
    TestReplica.create(temp.resolve("voter"), 5000).close();
    Disk disk = CrashDisk.withoutSyncs();
    Conversion.prepare(disk, temp.resolve("voter/state/rocksdb-1"), temp.resolve("work"));
    Conversion conversion =
        Conversion.forListeners(disk, temp.resolve("work"), new ConversionBudget(64, 8));

    assertThatThrownBy(() -> conversion.run(temp.resolve("runs")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("only 64 are spare");
  }

  static final class ConvertingVoter {
    private ConvertingVoter() {}

    public static void main(String[] args) throws IOException {
      try (TestReplica voter = new TestReplica(Path.of(args[0]), true)) {
        assertThat(RunsForListenersTest.createRuns(voter)).isPresent();
      }
    }
  }
}
